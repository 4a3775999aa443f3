package dev.stillframe.core.across.backfill;

import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a shard's rows one backfill has been through. It is one row, which changes with the writes of each step, and moves with the shard.
 *
 * <p>It holds a place for each {@link Part} of the keys that has been a shard. A row is visited exactly if it lies before the place of a
 * part that it is in. That says nothing of today's shards, so a resharding only has to hand it to the heirs.
 */
public final class VisitedRows {
    // Any other place is a zero and then a key, without its table's prefix.
    private static final byte[] START = {0};
    private static final byte[] END = {1};

    /** The keys that pick one of so many shards. */
    private record Part(int shards, int index) {
        boolean overlaps(Part other) {
            return (index - other.index) % commonDivisor(shards, other.shards) == 0;
        }
    }

    private final SortedMap<Part, byte[]> places =
            new TreeMap<>(Comparator.comparingInt(Part::shards).thenComparingInt(Part::index));
    private final long pass;
    private long count;

    /** The field by which the parts pick their keys, if a deployment has since declared the table otherwise. Empty for the whole key. */
    private @Nullable String partedBy;

    /** None yet. */
    public VisitedRows(long pass) {
        this.pass = pass;
    }

    public static byte[] keyOf(Shard shard, ServiceMethod backfill, TableType table) {
        return keyOf(shard.name(), idOf(backfill.name(), table.identity()));
    }

    /** A key's layout may be longer than a key may. */
    static long idOf(String method, String table) {
        return StateKeys.tablePrefix(method, table);
    }

    private static byte[] keyOf(String shard, long backfill) {
        return PlatformRow.BACKFILLS.key().string(shard).i64(backfill).toBytes();
    }

    /** A backfill that has never run is in pass 0. */
    public static VisitedRows of(byte @Nullable [] row) {
        if (row == null) {
            return new VisitedRows(0);
        }
        var in = new Decoder(row);
        var visited = new VisitedRows(in.varint());
        visited.count = in.varint();
        for (int left = in.count(); left > 0; left--) {
            visited.places.put(new Part(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE)), in.bytes());
        }
        visited.partedBy = in.remaining() == 0 ? null : in.string();
        return visited;
    }

    public byte[] toBytes() {
        Encoder row = new Encoder()
                .varint(pass)
                .varint(count)
                .list(
                        places.entrySet(),
                        (place, out) -> out.varint(place.getKey().shards())
                                .varint(place.getKey().index())
                                .bytes(place.getValue()));
        return (partedBy == null ? row : row.string(partedBy)).toBytes();
    }

    public long pass() {
        return pass;
    }

    public long count() {
        return count;
    }

    public @Nullable String partedBy() {
        return partedBy;
    }

    /** Notes the shard key that its table is about to lose, if only that can tell which rows of a merged shard have been visited. */
    boolean keepShardKey(Shard shard, String field) {
        boolean needed = partedBy == null && isUneven(shard);
        partedBy = needed ? field : partedBy;
        return needed;
    }

    private boolean isUneven(Shard shard) {
        byte[] reached = placeOf(shard);
        return places.values().stream().anyMatch(place -> Arrays.compareUnsigned(place, reached) > 0);
    }

    private byte[] placeOf(Shard shard) {
        return places.keySet().stream()
                .map(Part::shards)
                .distinct()
                .map(shards -> leastPlace(shards, shard))
                .max(Arrays::compareUnsigned)
                .orElse(START);
    }

    /** The key before which a shard has no row left to visit, or null if it has none at all. */
    public byte @Nullable [] resumeAt(Shard shard, TableType table) {
        byte[] place = placeOf(shard);
        return Arrays.equals(place, END)
                ? null
                : new Encoder()
                        .i64(shard.prefixOf(table))
                        .raw(place, 1, place.length - 1)
                        .toBytes();
    }

    /** How far all of a shard's keys had come while the service had so many shards. */
    private byte[] leastPlace(int shards, Shard shard) {
        int stride = commonDivisor(shards, shard.count());
        return IntStream.iterate(shard.index() % stride, index -> index < shards, index -> index + stride)
                .mapToObj(index -> places.getOrDefault(new Part(shards, index), START))
                .min(Arrays::compareUnsigned)
                .orElseThrow();
    }

    /** {@code shardAmong} says which of so many shards the row belongs in. */
    public boolean has(byte[] key, IntUnaryOperator shardAmong) {
        byte[] place = placeOf(key);
        for (Map.Entry<Part, byte[]> part : places.entrySet()) {
            if (Arrays.compareUnsigned(place, part.getValue()) < 0
                    && shardAmong.applyAsInt(part.getKey().shards())
                            == part.getKey().index()) {
                return true;
            }
        }
        return false;
    }

    /** Notes that a shard has visited so many more rows, and has none left before a key, or none at all. */
    public void advance(Shard shard, byte @Nullable [] nextKey, int rows) {
        byte[] place = nextKey == null ? END : placeOf(nextKey);
        places.values().removeIf(earlier -> Arrays.compareUnsigned(earlier, place) <= 0);
        if (places.put(new Part(shard.count(), shard.index()), place) != null) {
            throw new IllegalStateException("a backfill has gone backward in " + shard.name());
        }
        count += rows;
        partedBy = isUneven(shard) ? partedBy : null;
    }

    /** In the block in which a service goes from so many shards to a multiple or a divisor: gives each new shard the places of its rows. */
    public static void bequeath(WritableRows state, String service, int before, int after) {
        SortedMap<byte[], VisitedRows> heirs = new TreeMap<>(Arrays::compareUnsigned);
        for (Backfills.Stored row : Backfills.all(state)) {
            int index = MergedQueues.indexOf(service, row.shard());
            if (index < 0 || index >= before || Move.isPartial(state, row.shard())) {
                continue;
            }
            state.delete(row.key());
            for (int heir = index % after; heir < after; heir += before) {
                var part = new Part(after, heir);
                VisitedRows share = of(row.value());
                share.places.keySet().removeIf(other -> !other.overlaps(part));
                share.partedBy = null;
                share.count = heir < before ? share.count : 0;
                heirs.merge(keyOf(Shard.nameOf(service, heir), row.id()), share, VisitedRows::merge);
            }
        }
        heirs.forEach((key, visited) -> state.put(key, visited.toBytes()));
    }

    private VisitedRows merge(VisitedRows other) {
        if (pass != other.pass) {
            return pass > other.pass ? this : other;
        }
        other.places.forEach((part, place) ->
                places.merge(part, place, (own, _) -> Arrays.compareUnsigned(own, place) > 0 ? own : place));
        count += other.count;
        return this;
    }

    private static byte[] placeOf(byte[] key) {
        return new Encoder()
                .raw(START)
                .raw(key, Long.BYTES, key.length - Long.BYTES)
                .toBytes();
    }

    private static int commonDivisor(int one, int other) {
        return other == 0 ? one : commonDivisor(other, one % other);
    }
}
