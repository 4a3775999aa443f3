package dev.stillframe.core.reads.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link HashIndex} to the whole tables in which rows are looked up, while there is memory to spare, and builds
 * them in short steps. A table that is only scanned, or is changed more than it is read, costs nothing. For the store's writer.
 */
public final class HashIndexes {
    /** Together they take at most this share of what the leaves do, and {@link #FREE_BYTES}. */
    private static final int LEAVES_PERCENT = 33;

    private static final long FREE_BYTES = 64 << 20;

    /** A table is worth an index once it has lately had a lookup for so many of its leaves. */
    private static final int LEAVES_PER_LOOKUP = 64;

    /** Keeping up with a change costs at most what so many lookups gain, so they are taken off. */
    private static final int LOOKUPS_PER_CHANGE = 2;

    /** What is left of a table's lookups after each review. */
    private static final double DECAY = 0.95;

    /** An index gives way to one with so many times its lookups for each leaf. */
    private static final int RIVAL_FACTOR = 4;

    private static final int SAMPLED_LEAVES = 256;

    /** A step takes about a millisecond. */
    private static final int STEP_LEAVES = 512;

    private static final int LEAVES_AT_ONCE = 32;

    private record Held(GroupRows group, Table table) {
        double worth() {
            Index leaves = table.whole;
            return leaves == null ? 0 : table.recentLookups / leaves.leaves();
        }
    }

    private final Store store;
    private final Cells cells;
    private final HashWriter writer;
    private final Lines lines;
    private final int[] batch = new int[LEAVES_AT_ONCE];

    /** The best comes last. */
    private final List<Held> wanted = new ArrayList<>();

    private final List<Held> hashed = new ArrayList<>();
    private @Nullable Held building;
    private byte[] buildFrom = {};

    HashIndexes(Store store, HashWriter writer) {
        this.store = store;
        this.cells = store.cells;
        this.writer = writer;
        this.lines = new Lines(cells);
    }

    /** Chooses by the lookups since the last time, which should be about half a second ago. */
    public void review() {
        choose(1.0 / LEAVES_PER_LOOKUP, LOOKUPS_PER_CHANGE);
    }

    /** Builds a little more, and returns whether there may be more to do. */
    public boolean step() {
        Held held = building;
        Index leaves = held == null ? null : held.table().whole;
        HashIndex index = leaves == null ? null : leaves.hash;
        if (held == null || leaves == null || index == null) {
            building = wanted.isEmpty() ? null : begin(wanted.removeLast());
        } else if (index.isCleared()) {
            enterSome(held, leaves, index);
        } else {
            index.clearSome();
        }
        return building != null || !wanted.isEmpty();
    }

    /** Builds at once the indexes of all whole tables that have had any lookup, as far as there is room. */
    public void buildAll() {
        choose(Double.MIN_VALUE, 0);
        for (boolean more = true; more; ) {
            more = step();
        }
    }

    public long sizeBytes() {
        hashed.removeIf(held -> held.table().hashBytes() == 0);
        return hashed.stream().mapToLong(held -> held.table().hashBytes()).sum();
    }

    /** Drops the index that is worth least, if it is worth less than this. Returns whether it did. */
    boolean dropOneBelow(double worth) {
        hashed.removeIf(held -> held.table().hashBytes() == 0);
        Held least =
                hashed.stream().min(Comparator.comparingDouble(Held::worth)).orElse(null);
        if (least == null || least.worth() >= worth) {
            return false;
        }
        least.table().dropHash();
        return true;
    }

    private void choose(double leastWorth, int lookupsPerChange) {
        wanted.clear();
        for (GroupRows group : store.groups()) {
            // Rows that are still being restored have no stamps for an index to go by.
            for (Table table : group.isFollowed() ? group.tables() : List.<Table>of()) {
                Index leaves = table.whole;
                double least = leaves == null ? 0 : -leastWorth * leaves.leaves();
                table.recentLookups = Math.max(least, table.recentLookups * DECAY)
                        + table.sampledLookups
                        - (double) lookupsPerChange * table.changes;
                table.sampledLookups = 0;
                table.changes = 0;
                HashIndex index = table.hash;
                if (table.recentLookups < least || (index != null && isOutdated(index, table))) {
                    table.dropHash();
                }
                Held held = new Held(group, table);
                if (table.hashBytes() == 0 && held.worth() >= leastWorth) {
                    wanted.add(held);
                }
            }
        }
        wanted.sort(Comparator.comparingDouble(Held::worth));
    }

    /** The entries of the smallest rows take up to nine times what their leaves do. */
    private static boolean isOutdated(HashIndex index, Table table) {
        Index leaves = Objects.requireNonNull(table.whole);
        return index.isWorn()
                || index.sizeBytes() > 12 * leaves.sizeBytes() + HashIndex.PROBES * Bucket.BYTES
                || (index.partial && !leaves.disk.exists());
    }

    private @Nullable Held begin(Held held) {
        Index leaves = held.table().whole;
        if (leaves == null || leaves.limit() != null || leaves.hash != null || store.hashRoomBytes() <= 0) {
            return null;
        }
        HashIndex index = new HashIndex(cells, held.group(), held.table().id(), entryBytesOf(leaves));
        while (index.sizeBytes() > roomBytes()) {
            if (index.sizeBytes() > roomBytes() + bytesWorthLessThan(held.worth() / RIVAL_FACTOR)
                    || !dropOneBelow(held.worth() / RIVAL_FACTOR)) {
                return null;
            }
        }
        if (!index.reserve()) {
            return null;
        }
        index.partial = leaves.disk.exists();
        leaves.hash = index;
        hashed.add(held);
        buildFrom = leaves.prefix;
        return held;
    }

    private long roomBytes() {
        long taken = sizeBytes();
        return Math.min(store.hashRoomBytes(), (cells.usedBytes() - taken) / 100 * LEAVES_PERCENT + FREE_BYTES - taken);
    }

    private long bytesWorthLessThan(double worth) {
        return hashed.stream()
                .filter(held -> held.worth() < worth)
                .mapToLong(held -> held.table().hashBytes())
                .sum();
    }

    /** An estimate, from leaves all over the table. */
    private long entryBytesOf(Index leaves) {
        long stride = Math.ceilDiv(leaves.leaves(), SAMPLED_LEAVES) | 1;
        long bytes = 0;
        long sampled = 0;
        long next = 0;
        for (int place = 0; place < leaves.root().count(); place++) {
            Branch branch = leaves.root().branch(place);
            for (; next < branch.count(); next += stride, sampled++) {
                bytes += writer.entryBytesOf(leaves.prefix, branch.number((int) next));
            }
            next -= branch.count();
        }
        return bytes * leaves.leaves() / sampled;
    }

    /** Blocks that come between the steps edit the index too, so it is exact once its last leaf has been entered. */
    private void enterSome(Held held, Index leaves, HashIndex index) {
        Position at = store.position;
        at.seek(leaves, buildFrom, buildFrom.length, cells.generation());
        long now = held.group().window.newest();
        boolean more = true;
        for (int done = 0; more && done < STEP_LEAVES; done += LEAVES_AT_ONCE) {
            int count = 0;
            for (; more && count < LEAVES_AT_ONCE; more = at.step(false)) {
                batch[count++] = at.cell();
                lines.addCell(at.cell());
            }
            lines.load();
            for (int i = 0; i < count; i++) {
                writer.enterAll(index, now, leaves.prefix, batch[i]);
            }
        }
        writer.flush();
        if (more) {
            buildFrom = at.fence(leaves);
        } else {
            index.since = now;
            held.table().hash = index;
            building = null;
        }
    }
}
