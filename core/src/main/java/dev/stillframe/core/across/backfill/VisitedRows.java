package dev.stillframe.core.across.backfill;

import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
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

    /** None yet. */
    public VisitedRows(long pass) {
        this.pass = pass;
    }

    public static byte[] keyOf(Shard shard, ServiceMethod backfill, TableType table) {
        // A key's layout may be longer than a key may.
        return keyOf(shard.name(), StateKeys.tablePrefix(backfill.name(), table.identity()));
    }

    private static byte[] keyOf(String shard, long backfill) {
        return StateKeys.Space.BACKFILLS.key().string(shard).i64(backfill).toBytes();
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
        return visited;
    }

    public byte[] toBytes() {
        return new Encoder()
                .varint(pass)
                .varint(count)
                .list(
                        places.entrySet(),
                        (place, out) -> out.varint(place.getKey().shards())
                                .varint(place.getKey().index())
                                .bytes(place.getValue()))
                .toBytes();
    }

    public long pass() {
        return pass;
    }

    public long count() {
        return count;
    }

    /** The key before which a shard has no row left to visit, or null if it has none at all. */
    public byte @Nullable [] resumeAt(Shard shard, TableType table) {
        byte[] place = places.keySet().stream()
                .map(Part::shards)
                .distinct()
                .map(shards -> leastPlace(shards, shard))
                .max(Arrays::compareUnsigned)
                .orElse(START);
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
    }

    /** In the block in which a service goes from so many shards to a multiple or a divisor: gives each new shard the places of its rows. */
    public static void bequeath(WritableRows state, String service, int before, int after) {
        SortedMap<byte[], VisitedRows> heirs = new TreeMap<>(Arrays::compareUnsigned);
        byte[] space = StateKeys.Space.BACKFILLS.key().toBytes();
        for (Entry row : StateKeys.under(state, space, Integer.MAX_VALUE)) {
            var key = new Decoder(row.key(), space.length, row.key().length - space.length);
            int index = MergedQueues.indexOf(service, key.string());
            long backfill = key.i64();
            if (index < 0 || index >= before) {
                continue;
            }
            state.delete(row.key());
            for (int heir = index % after; heir < after; heir += before) {
                var part = new Part(after, heir);
                VisitedRows share = of(row.value());
                share.places.keySet().removeIf(other -> !other.overlaps(part));
                share.count = heir < before ? share.count : 0;
                heirs.merge(keyOf(Shard.nameOf(service, heir), backfill), share, VisitedRows::merge);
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
