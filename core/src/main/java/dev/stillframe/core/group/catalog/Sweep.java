package dev.stillframe.core.group.catalog;

import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import org.jspecify.annotations.Nullable;

/**
 * How far a group has come in taking the {@linkplain Erasures erased fields} out of its rows, timers and failed messages: the
 * first key that it has yet to look at. It is one row, which changes in the same blocks as those that it rewrites, so any leader
 * goes on from there, also after a restore. No move or resharding begins meanwhile, since it would carry rows behind that key.
 */
public final class Sweep {
    private Sweep() {}

    /** Starts at the lowest key, even if one is under way. */
    public static void begin(WritableRows state) {
        advance(state, new byte[1]);
    }

    public static boolean isUnderWay(Rows state) {
        return nextKey(state) != null;
    }

    public static byte @Nullable [] nextKey(Rows state) {
        return state.get(key());
    }

    public static void advance(WritableRows state, byte[] nextKey) {
        state.put(key(), nextKey);
    }

    public static void end(WritableRows state) {
        state.delete(key());
    }

    private static byte[] key() {
        return PlatformRow.SWEEP.key().toBytes();
    }
}
