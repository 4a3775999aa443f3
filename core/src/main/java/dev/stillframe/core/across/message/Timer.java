package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * A message for later. It is two rows of its sender's shard: one in the order of time, and one by which to cancel it.
 * When its time comes, one block deletes both and posts the letter, so it is sent once whoever leads.
 *
 * @param toGroup where the receiver lay when this was set
 */
public record Timer(Channel channel, long id, long dueMicros, int toGroup, Letter letter) {
    private static final int PAGE_BYTES = 1 << 20;

    /** A time on the cluster's clock, rounded up. One that no clock will reach, or that is long past, is clamped. */
    public static long microsOf(Instant when) {
        long seconds = Math.clamp(when.getEpochSecond(), 0, Long.MAX_VALUE / 2_000_000);
        return seconds * 1_000_000 + Math.ceilDiv(when.getNano(), 1000);
    }

    /** The shards that have timers in this state. */
    public static List<String> shards(Rows state) {
        return StateKeys.firstNames(state, StateKeys.Space.TIMERS);
    }

    /** A shard's first timers that are due by a time. */
    public static List<Timer> due(Rows state, String shard, long micros, int limit) {
        return page(state, key(shard, 0, 0), key(shard, micros, Long.MAX_VALUE), limit);
    }

    /** Every timer of a shard, a page at a time. */
    public static Stream<Timer> all(Rows state, String shard) {
        byte[] end = key(shard, Long.MAX_VALUE, Long.MAX_VALUE);
        return Stream.iterate(
                        due(state, shard, Long.MAX_VALUE, 1000),
                        timers -> !timers.isEmpty(),
                        timers -> page(state, StateKeys.after(timers.getLast().key()), end, 1000))
                .flatMap(List::stream);
    }

    /** Returns whether the shard had a timer with this id that was still waiting. */
    public static boolean cancel(WritableRows state, String shard, long id) {
        byte[] due = state.get(idKey(shard, id));
        if (due == null) {
            return false;
        }
        state.delete(idKey(shard, id));
        state.delete(key(shard, new Decoder(due).varint(), id));
        return true;
    }

    public void store(WritableRows state) {
        Encoder row = new Encoder().string(channel.to()).varint(toGroup);
        letter.write(row);
        state.put(key(), row.toBytes());
        state.put(idKey(channel.from(), id), new Encoder().varint(dueMicros).toBytes());
    }

    private static List<Timer> page(Rows state, byte[] from, byte[] to, int limit) {
        return state.scan(from, to, limit, PAGE_BYTES, false).stream()
                .map(Timer::read)
                .toList();
    }

    private static Timer read(Entry row) {
        Decoder key = new Decoder(row.key());
        Decoder in = new Decoder(row.value());
        key.skip(StateKeys.Space.TIMERS.key().size());
        Channel channel = new Channel(key.string(), in.string());
        long dueMicros = key.i64();
        return new Timer(channel, key.i64(), dueMicros, in.below(Integer.MAX_VALUE), Letter.read(in));
    }

    private byte[] key() {
        return key(channel.from(), dueMicros, id);
    }

    private static byte[] key(String shard, long dueMicros, long id) {
        return StateKeys.Space.TIMERS.key().string(shard).i64(dueMicros).i64(id).toBytes();
    }

    private static byte[] idKey(String shard, long id) {
        return StateKeys.Space.TIMER_IDS.key().string(shard).i64(id).toBytes();
    }
}
