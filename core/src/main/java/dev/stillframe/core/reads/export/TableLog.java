package dev.stillframe.core.reads.export;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.codec.Schemas;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.lent.Borrowers.Borrowing;
import dev.stillframe.core.runtime.call.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One table's recent changes in this group, and which of its shards the group held meanwhile. */
final class TableLog {
    private static final int ENTRY_BYTES = 96;
    private static final int SHARD_BYTES = 24;

    /** Some shards of a service that has so many. */
    record Held(List<Integer> numbers, int shards) {
        long bytes() {
            return ENTRY_BYTES + (long) SHARD_BYTES * numbers.size();
        }
    }

    private final byte[] shape;
    private final long begunAt;

    /** Each row is its shard's number, its key, and its value unless it was deleted. */
    private final StampedRows blocks = new StampedRows();

    /** By the stamp from which each is true. The first is true at {@link #since}, and is not counted in the bytes. */
    private final TreeMap<Long, Held> holdings = new TreeMap<>();

    /** The loans to change its rows that are out, by shard and borrower. */
    private final Set<Borrowing> borrowings = new HashSet<>();

    /** For each group, the last stamp at which one of those has ended. */
    private final Map<Integer, Long> borrowedUntil = new TreeMap<>();

    /** For each group, when the first of those began, or the least number if that was before this log. */
    private final Map<Integer, Long> firstBorrowedAt = new TreeMap<>();

    private long since;
    private long bytes;

    /** The stamp at which a client last asked for the table. */
    long askedAt = Long.MIN_VALUE;

    TableLog(byte[] shape, long stamp, Held held) {
        this.shape = shape;
        this.begunAt = stamp;
        this.since = stamp;
        holdings.put(stamp, held);
    }

    /** Two tables of one name have the same shape if they have the same rows, and show them as the same JSON. */
    static byte[] shapeOf(TableType table, Release release) {
        Program program = table.service().program();
        boolean altered = program.mayAlter(table.key().asValue()) || program.mayAlter(table.value());
        Schemas records = new Schemas();
        return Sha256.of(Json.object(out -> {
            out.writeStringField("identity", table.identity());
            out.writeStringField("code", altered ? release.version() : "");
            records.writeMember("key", table.key().asValue(), out);
            records.writeMember("value", table.value(), out);
            out.writeFieldName("records");
            records.writeDefinitions(out);
            out.writeStringField("kinds", records.kindsOfFields());
        }));
    }

    byte[] shape() {
        return shape;
    }

    /** The table has been there from this stamp on, with the same shape. */
    long begunAt() {
        return begunAt;
    }

    /** It has every change that is stamped after this. */
    long since() {
        return since;
    }

    long bytes() {
        return bytes;
    }

    void hold(long stamp, Held held) {
        if (!held.equals(holdings.lastEntry().getValue())) {
            holdings.put(stamp, held);
            bytes += held.bytes();
        }
    }

    void lend(Borrowing borrowing, long stamp) {
        firstBorrowedAt.putIfAbsent(borrowing.group(), stamp);
        borrowings.add(borrowing);
    }

    void takeBack(Borrowing borrowing, long stamp) {
        borrowings.remove(borrowing);
        borrowedUntil.put(borrowing.group(), stamp);
    }

    List<Exported.Writer> borrowersAfter(long frame) {
        Stream<Integer> former = borrowedUntil.entrySet().stream()
                .filter(each -> each.getValue() > frame)
                .map(Map.Entry::getKey);
        return Stream.concat(former, borrowings.stream().map(Borrowing::group))
                .distinct()
                .sorted()
                .map(group -> new Exported.Writer(group, firstBorrowedAt.getOrDefault(group, Long.MIN_VALUE)))
                .toList();
    }

    void add(long stamp, byte[] rows) {
        blocks.add(stamp, rows);
        bytes += bytesOf(rows);
    }

    static long bytesOf(byte[] rows) {
        return ENTRY_BYTES + HeapBytes.of(rows.length);
    }

    /** Forgets the oldest that it has, until it takes no more than this. */
    void trimTo(long mostBytes) {
        while (bytes > mostBytes) {
            Map.Entry<Long, Held> next = holdings.higherEntry(holdings.firstKey());
            if (next == null || (!blocks.isEmpty() && blocks.firstStamp() <= next.getKey())) {
                since = blocks.firstStamp();
                bytes -= bytesOf(blocks.removeFirst());
            } else {
                since = next.getKey();
                bytes -= next.getValue().bytes();
                holdings.pollFirstEntry();
            }
        }
    }

    /** As {@link StampedRows#after}. */
    SortedMap<Long, byte[]> after(long frame, long enoughBytes) {
        return blocks.after(frame, enoughBytes);
    }

    /** What the group held between two frames, of which the first is not before {@link #since}. */
    List<Tenure> tenures(long from, long to) {
        List<Tenure> tenures = new ArrayList<>();
        TreeMap<Integer, Integer> open = new TreeMap<>();
        holdings.subMap(holdings.floorKey(from), true, to, true).forEach((stamp, held) -> {
            Long next = holdings.higherKey(stamp);
            long end = next == null ? to : Math.min(next, to);
            for (int shard : held.numbers()) {
                Integer at = open.get(shard);
                Tenure last = at == null ? null : tenures.get(at);
                if (at != null && last != null && last.to() == stamp && last.shards() == held.shards()) {
                    tenures.set(at, new Tenure(shard, held.shards(), last.from(), end));
                } else {
                    open.put(shard, tenures.size());
                    tenures.add(new Tenure(shard, held.shards(), Math.max(stamp, from), end));
                }
            }
        });
        return tenures;
    }
}
