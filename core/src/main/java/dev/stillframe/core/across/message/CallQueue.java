package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.outside.OutsideCall;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An index of one shard's outside calls to one endpoint, by the time of their next tries. {@link Timer} keeps it in step.
 *
 * @param name an {@link OutsideCall#queue}
 */
public record CallQueue(String shard, String name) {
    /** Those that hold a call. It costs one search for each. */
    public static List<CallQueue> all(Rows state) {
        byte[] prefix = PlatformRow.CALL_QUEUES.key().toBytes();
        byte[] end = StateKeys.after(prefix);
        List<CallQueue> queues = new ArrayList<>();
        for (byte[] key = state.firstKey(prefix, end); key != null; ) {
            Decoder in = new Decoder(key, prefix.length, key.length - prefix.length);
            queues.add(new CallQueue(in.string(), in.string()));
            key = state.firstKey(StateKeys.after(queues.getLast().prefix().toBytes()), end);
        }
        return queues;
    }

    /** When a state next has a call to try, to give up or to forget, or {@link Long#MAX_VALUE}. */
    public static long firstDueMicros(Rows state) {
        Endpoints endpoints = Endpoints.of(state);
        return all(state).stream()
                .filter(queue ->
                        endpoints.fateOf(queue.name) != Endpoints.Fate.HELD && !Move.isPaused(state, queue.shard))
                .map(queue -> Objects.requireNonNull(queue.firstDue(state, Long.MAX_VALUE)))
                .mapToLong(timer -> timer.call().nextMicros())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The call that has been due longest at a time, if any is. */
    public @Nullable Timer firstDue(Rows state, long micros) {
        byte[] key = state.firstKey(prefix().toBytes(), key(micros, Long.MAX_VALUE));
        return key == null
                ? null
                : Timer.at(
                        state, shard, Timer.Place.ofCall(new Decoder(key, key.length - Long.BYTES, Long.BYTES).i64()));
    }

    byte[] key(long micros, long id) {
        return prefix().i64(Math.max(0, micros)).i64(id).toBytes();
    }

    private Encoder prefix() {
        return PlatformRow.CALL_QUEUES.key().string(shard).string(name);
    }
}
