package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The tags of the stored fields that rollbacks have hidden since an application's last new jar. Nobody chose to give those
 * up, so an update that might lose one is refused.
 */
public final class RolledBackFields {
    private static final int HIDDEN = 0;

    /** Those of the releases that other groups may have run since this one's last activation. Their rows can come here. */
    private static final int OFFERED = 1;

    /** Whether the hidden ones may include any tag, since a rollback under cluster version 2 noted none. */
    private static final int UNLISTED = 3; // The Offers have 2.

    private RolledBackFields() {}

    /** Notes a release that the group has agreed to. Its activation may never come. */
    public static void noteOffer(WritableRows state, Placement deployed, Placement next) {
        byte[] key = keyOf(next.release(), OFFERED);
        store(state, key, IntStream.concat(tagsAt(state, key), skipped(deployed, next)));
    }

    /** Notes that one release is about to replace another, or itself. */
    public static void note(WritableRows state, Placement deployed, Placement next) {
        Release release = next.release();
        byte[] hidden = keyOf(release, HIDDEN);
        byte[] offered = keyOf(release, OFFERED);
        boolean hasRun =
                deployed.release().version().equals(release.version()) || PastReleases.includes(state, release);
        IntStream before = IntStream.concat(tagsAt(state, hidden), tagsAt(state, offered));
        store(state, hidden, hasRun ? IntStream.concat(before, skipped(next, deployed)) : IntStream.empty());
        store(state, offered, IntStream.empty());
        boolean unlisted = hasRun && areUnlisted(state, deployed.release());
        state.put(keyOf(release, UNLISTED), new Encoder().bool(unlisted).toBytes());
    }

    public static boolean exist(Rows state, Release release) {
        return state.get(keyOf(release, HIDDEN)) != null || areUnlisted(state, release);
    }

    public static boolean includeAny(Rows state, Release release, Set<Integer> tags) {
        return tagsAt(state, keyOf(release, HIDDEN)).anyMatch(tags::contains)
                || (!tags.isEmpty() && areUnlisted(state, release));
    }

    /** Until the first deployment under cluster version 3, only the list of past releases tells. */
    private static boolean areUnlisted(Rows state, Release running) {
        byte[] row = state.get(keyOf(running, UNLISTED));
        return row == null ? PastReleases.includes(state, running) : new Decoder(row).bool();
    }

    private static IntStream skipped(Placement reader, Placement writer) {
        return reader.program().tagsSkippedIn(writer.program()).stream().mapToInt(tag -> tag);
    }

    private static void store(WritableRows state, byte[] key, IntStream tags) {
        int[] all = tags.distinct().sorted().toArray();
        if (all.length > 0) {
            state.put(key, new Encoder().ints(all).toBytes());
        } else if (state.get(key) != null) {
            state.delete(key);
        }
    }

    private static IntStream tagsAt(Rows state, byte[] key) {
        byte[] row = state.get(key);
        return row == null ? IntStream.empty() : Arrays.stream(new Decoder(row).ints());
    }

    private static byte[] keyOf(Release release, int which) {
        return StateKeys.Space.PAST_RELEASES
                .key()
                .string(release.application())
                .u8(which)
                .toBytes();
    }
}
