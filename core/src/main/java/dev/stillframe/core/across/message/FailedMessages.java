package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's {@link FailedMessage}s, and a row of totals for each shard that has any. */
public final class FailedMessages {
    private static final byte[] FIRST = PlatformRow.FAILED.key().toBytes();

    private static final int PAGE_BYTES = 1 << 20;
    private static final Pattern ID = Pattern.compile("([^:]+):([^:]+):(\\d{1,18})");

    /** @param discarded how many rejected messages 0.2.0 had no room for, since an operator last cleared this */
    public record Totals(long count, long bytes, long discarded) {
        static final Totals NONE = new Totals(0, 0, 0);

        static Totals read(byte @Nullable [] row) {
            if (row == null) {
                return NONE;
            }
            Decoder in = new Decoder(row);
            return new Totals(in.varint(), in.varint(), in.varint());
        }

        Totals plus(Totals more) {
            return new Totals(count + more.count, bytes + more.bytes, discarded + more.discarded);
        }
    }

    private FailedMessages() {}

    public static Totals totals(Rows state) {
        return shards(state).stream()
                .filter(shard -> !Move.isPartial(state, shard))
                .map(shard -> Totals.read(state.get(totalsKey(shard))))
                .reduce(Totals.NONE, Totals::plus);
    }

    /**
     * Keeps a message, or returns false if it must stay in its queue for want of room.
     *
     * <p>A handler that rejects a message means to, and may do so all day. So rejections take only half of the room,
     * and cannot make the failures of other queues wait.
     */
    public static boolean keep(WritableRows state, FailedMessage arrived, long roomBytes) {
        FailedMessage failed = afterThoseKept(state, arrived);
        String shard = failed.keeper();
        boolean rejected = failed.failure().code() == Code.REJECTED;
        byte[] row = failed.toBytes();
        long usedBytes = totals(state).bytes();
        if (usedBytes == 0 || usedBytes + bytesOf(failed, row) <= (rejected ? roomBytes / 2 : roomBytes)) {
            state.put(failed.key(), row);
            add(state, shard, new Totals(1, bytesOf(failed, row), 0));
            return true;
        }
        return false;
    }

    /** A sender that has gone back uses numbers again, and no message may take another's row or id. */
    private static FailedMessage afterThoseKept(Rows state, FailedMessage failed) {
        Message message = failed.message();
        List<Entry> later = state.scan(failed.key(), FailedMessage.keyOf(failed.place(), Long.MAX_VALUE), 1, 0, true);
        if (later.isEmpty()) {
            return failed;
        }
        long last = FailedMessage.read(later.getFirst().value()).message().sequence();
        return failed.with(message.numbered(last + 1));
    }

    /** Gives a kept message other contents. It keeps its id, and so its place in the order of retries. */
    public static void rewrite(WritableRows state, FailedMessage changed) {
        byte[] old = Objects.requireNonNull(state.get(changed.key()));
        byte[] row = changed.toBytes();
        state.put(changed.key(), row);
        add(state, changed.keeper(), new Totals(0, bytesOf(changed, row) - bytesOf(changed, old), 0));
    }

    public static void remove(WritableRows state, FailedMessage failed) {
        byte[] row = Objects.requireNonNull(state.get(failed.key()));
        state.delete(failed.key());
        add(state, failed.keeper(), new Totals(-1, -bytesOf(failed, row), 0));
    }

    public static void clearDiscarded(WritableRows state, String shard) {
        add(
                state,
                shard,
                new Totals(0, 0, -Totals.read(state.get(totalsKey(shard))).discarded()));
    }

    /** The shards that have failed messages, or a count of discarded ones. */
    public static List<String> shards(Rows state) {
        return StateKeys.firstNames(state, PlatformRow.FAILED_TOTALS);
    }

    /** The message with an {@link FailedMessage#id}, if this group keeps it. */
    public static @Nullable FailedMessage find(Rows state, String id) {
        Matcher parts = ID.matcher(id);
        if (!parts.matches()) {
            return null;
        }
        Channel channel = new Channel(parts.group(1), parts.group(2));
        byte[] row = state.get(FailedMessage.keyOf(channel, Long.parseLong(parts.group(3))));
        return row == null ? null : FailedMessage.read(row);
    }

    /** The next few after one, which need not be kept any more, or the first few. */
    public static List<FailedMessage> after(Rows state, @Nullable FailedMessage last, int limit) {
        byte[] from = last == null ? FIRST : StateKeys.after(last.key());
        return state.scan(from, StateKeys.after(FIRST), limit, PAGE_BYTES, false).stream()
                .map(row -> FailedMessage.read(row.value()))
                .toList();
    }

    public static Stream<FailedMessage> all(Rows state) {
        return Stream.iterate(
                        after(state, null, 1000), page -> !page.isEmpty(), page -> after(state, page.getLast(), 1000))
                .flatMap(List::stream);
    }

    private static long bytesOf(FailedMessage failed, byte[] row) {
        return failed.key().length + HeapBytes.of(row.length);
    }

    private static void add(WritableRows state, String shard, Totals more) {
        Totals sum = Totals.read(state.get(totalsKey(shard))).plus(more);
        if (sum.equals(Totals.NONE)) {
            state.delete(totalsKey(shard));
        } else {
            Encoder row = new Encoder().varint(sum.count()).varint(sum.bytes()).varint(sum.discarded());
            state.put(totalsKey(shard), row.toBytes());
        }
    }

    private static byte[] totalsKey(String shard) {
        return PlatformRow.FAILED_TOTALS.key().string(shard).toBytes();
    }
}
