package dev.stillframe.core.across.move;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.ShardState;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which rows of a group's state are one shard's: its tables, idempotency keys, queues, failed messages, backfills and timers. */
public final class ShardRows {
    /** Spaces whose keys go on with the shard's name. */
    private static final List<PlatformRow> OWN_KINDS = Stream.of(PlatformRow.values())
            .filter(kind -> ShardState.in(kind) != null && kind != PlatformRow.RECEIVED)
            .toList();

    /** These name the sender first. There is only one for each pair of shards. */
    private static final byte[] RECEIVED = PlatformRow.RECEIVED.key().toBytes();

    /** For one page of a shard's rows. Each may lie on another page of the disk. */
    private static final int MOST_SENDERS = 64;

    private static final byte[] RECEIPTS = PlatformRow.KEYED_BUNDLES.key().toBytes();

    private final String shard;

    /** None is the start of another. */
    private final NavigableSet<byte[]> prefixes = new TreeSet<>(Arrays::compareUnsigned);

    /** Some rows, and the key from which to go on, or null if there are no more. */
    public record Page(List<Entry> rows, byte @Nullable [] next) {}

    /** {@code mergedAway} names the shards that it is heir to, whose idempotency keys go with it. */
    ShardRows(String shard, List<Long> tables, List<String> mergedAway) {
        this.shard = shard;
        mergedAway.forEach(name ->
                prefixes.add(PlatformRow.KEYED_BUNDLES.key().string(name).toBytes()));
        prefixes.add(RECEIVED);
        OWN_KINDS.forEach(kind -> prefixes.add(kind.key().string(shard).toBytes()));
        tables.forEach(table -> prefixes.add(new Encoder().i64(table).toBytes()));
    }

    /** Only these tables, and the idempotency keys of these shards. */
    public ShardRows(List<Long> tables, List<String> shards) {
        this.shard = "";
        tables.forEach(table -> prefixes.add(new Encoder().i64(table).toBytes()));
        for (String name : shards) {
            prefixes.add(PlatformRow.KEYED_BUNDLES.key().string(name).toBytes());
        }
    }

    /** Such rows get new keys in a new group, and expire there by themselves. */
    public static boolean isReceipt(byte[] key) {
        return startsWith(key, RECEIPTS);
    }

    /** The shard under whose name a row of idempotency keys lies. */
    public static String shardOfReceipt(byte[] key) {
        return new Decoder(key, RECEIPTS.length, key.length - RECEIPTS.length).string();
    }

    boolean has(byte[] key) {
        byte[] prefix = prefixes.floor(key);
        if (prefix == null || !startsWith(key, prefix)) {
            return false;
        }
        if (!startsWith(key, RECEIVED)) {
            return true;
        }
        Decoder channel = new Decoder(key, RECEIVED.length, key.length - RECEIVED.length);
        channel.string();
        return channel.string().equals(shard);
    }

    /** Deletes about {@code mostBytes} of its rows, and returns them. */
    public Page purge(Steps.Edit edit, long mostBytes) {
        return purge(edit, new byte[0], mostBytes);
    }

    /** The same, once earlier pages have come to the key {@code reached}. Of the rows below that, it skips only other shards'. */
    Page purge(Steps.Edit edit, byte[] reached, long mostBytes) {
        Page page = page(edit.state(), new byte[0], reached, mostBytes);
        for (Entry row : page.rows()) {
            if (isReceipt(row.key())) {
                edit.disownReceipts(row.key());
            } else {
                edit.state().delete(row.key());
            }
        }
        return page;
    }

    /** About {@code mostBytes} of its rows, counting a little for each, from a key on. */
    Page page(Rows state, byte[] from, long mostBytes) {
        return page(state, from, from, mostBytes);
    }

    private Page page(Rows state, byte[] from, byte[] sendersFrom, long mostBytes) {
        int senders = 0;
        List<Entry> rows = new ArrayList<>();
        long leftBytes = mostBytes;
        for (byte[] prefix : prefixes) {
            boolean bySender = Arrays.equals(prefix, RECEIVED);
            byte[] least = bySender ? sendersFrom : from;
            byte[] start = Arrays.compareUnsigned(least, prefix) > 0 ? least : prefix;
            byte[] end = StateKeys.after(prefix);
            while (Arrays.compareUnsigned(start, end) < 0) {
                if (leftBytes <= 0 || (bySender && senders++ == MOST_SENDERS)) {
                    return new Page(rows, start);
                }
                int limit = (int) Math.ceilDiv(leftBytes, 2 * Range.ROW_OVERHEAD_BYTES);
                Page found = bySender
                        ? ofNextSender(state, start, end)
                        : pageOf(state.scan(start, end, limit, leftBytes, false));
                for (Entry row : found.rows()) {
                    rows.add(row);
                    leftBytes -= Range.ROW_OVERHEAD_BYTES + row.key().length + row.value().length;
                }
                start = Objects.requireNonNullElse(found.next(), end);
            }
        }
        return new Page(rows, null);
    }

    private static Page pageOf(List<Entry> rows) {
        return new Page(
                rows, rows.isEmpty() ? null : Range.of(rows.getLast().key()).to());
    }

    /** What it has received from the first sender at or after a key. It reads none of that sender's other rows. */
    private Page ofNextSender(Rows state, byte[] start, byte[] end) {
        byte[] first = state.firstKey(start, end);
        if (first == null) {
            return new Page(List.of(), null);
        }
        String sender = new Decoder(first, RECEIVED.length, first.length - RECEIVED.length).string();
        byte[] key = PlatformRow.RECEIVED.key().string(sender).string(shard).toBytes();
        byte[] value = Arrays.compareUnsigned(key, start) < 0 ? null : state.get(key);
        return new Page(
                value == null ? List.of() : List.of(new Entry(key, value)),
                StateKeys.after(PlatformRow.RECEIVED.key().string(sender).toBytes()));
    }

    public long estimate(Snapshot state) {
        return prefixes.stream()
                .filter(prefix -> !startsWith(prefix, RECEIVED))
                .mapToLong(prefix -> state.estimateRows(prefix, StateKeys.after(prefix)))
                .sum();
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
