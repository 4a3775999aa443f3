package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Range;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * When the rows of a store's groups last changed, whether or not the store holds them. A <i>mark</i> is one number that stands for
 * a row, a range or a table. Marks may share a stamp, which only makes them seem to have changed.
 *
 * <p>The rule: if a group's window covered two frames with no {@link #stop} between, and {@link #isUnchangedSince} the earlier
 * frame holds for a mark, then its rows are the same in both. The store's writer raises the stamps before it moves the window,
 * and never lowers one. Any thread may ask.
 *
 * <p>A table starts with one stamp. Once that has proved too coarse, the writer also stamps its keys at the <i>grain</i> that was
 * wanted: whole, or by their first bytes. So a table that nobody depends on costs the feed next to nothing.
 */
public final class ChangeStamps {
    /** By grain, how many bytes of a key count after its table's prefix. */
    private static final int[] GRAIN_BYTES = {1, 2, 3, 4, 5, 6, 8, 10, 12, 14, 16, 20, 24, 32, 48};

    private static final int ROW_GRAIN = GRAIN_BYTES.length;
    private static final int TABLE_GRAIN = ROW_GRAIN + 1;

    // A mark is its group, its table's slot, its grain, and the hash of its part of the table.
    private static final int GROUP_SHIFT = 48;
    private static final int TABLE_SHIFT = 32;
    private static final int GRAIN_SHIFT = 24;

    /** A mark keeps more of its part's hash than picks a stamp, so that equal marks nearly always mean the same rows. */
    private static final int PART_HASH_MASK = (1 << GRAIN_SHIFT) - 1;

    // A table's slot has these numbers. No table has the first slot, whose stamp stays 0.
    private static final int CHANGED_AT = 0;
    private static final int WANTED_GRAINS = 1;
    private static final int STAMPED_GRAINS = 2;
    /** Every change after this has been stamped at all of those grains. */
    private static final int STAMPED_AFTER = 3;

    private static final int SLOT_LONGS = 4;
    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] tables;
    private final int tableMask;
    private final int partMask;
    /** Empty until the first grain is stamped. */
    private long[] parts = {};

    /** By group, what {@link #stops} came to when it last stopped. */
    private final int[] stoppedAt = new int[Topology.MOST_GROUPS];

    private final AtomicInteger stops = new AtomicInteger();

    /** When any group's code or shards last changed. */
    private volatile long codeChangedAt;

    ChangeStamps(long storeBytes, long heapBytes) {
        this.tableMask = Integer.highestOneBit(Math.clamp(storeBytes >> 16, 1 << 6, 1 << 14)) - 1;
        this.partMask =
                Integer.highestOneBit(Math.clamp(Math.min(storeBytes >> 10, heapBytes >> 8), 1 << 6, 1 << 22)) - 1;
        this.tables = new long[SLOT_LONGS * (tableMask + 1)];
    }

    /** Stands for no rows, and only names a group. */
    public static long markOfGroup(int group) {
        return (long) group << GROUP_SHIFT;
    }

    /** Stands for all of the table that a mark lies in. */
    public static long markOfTable(long mark) {
        return mark >>> TABLE_SHIFT << TABLE_SHIFT | (long) TABLE_GRAIN << GRAIN_SHIFT;
    }

    public static int groupOf(long mark) {
        return (int) (mark >>> GROUP_SHIFT);
    }

    public long markOfRow(TableHandle table, long keyWord) {
        return mark(table.group(), table.id(), ROW_GRAIN, partOf(Keys.hashOfWord(table.id(), keyWord)));
    }

    /** The key is of a service's table. */
    public long markOfRow(int group, byte[] key, int length) {
        return mark(group, Table.idOf(key, length), ROW_GRAIN, partOf(Keys.hashOfRow(key, length)));
    }

    /** The range starts in a service's table, and reaches no other. */
    public long markOfRange(int group, Range range) {
        byte[] from = range.from();
        int found = Arrays.binarySearch(GRAIN_BYTES, sharedLength(from, range.to()) - Long.BYTES);
        int grain = found >= 0 ? found : ~found - 1;
        long table = Table.idOf(from, from.length);
        return grain < 0
                ? mark(group, table, TABLE_GRAIN, 0)
                : mark(group, table, grain, partOf(Keys.hashOfRow(from, Long.BYTES + GRAIN_BYTES[grain])));
    }

    public boolean isUnchangedSince(long mark, long frame) {
        int table = SLOT_LONGS * ((int) (mark >>> TABLE_SHIFT) & tableMask);
        return tables[table + CHANGED_AT] <= frame || isPartUnchangedSince(table, (int) mark, frame);
    }

    public boolean isCodeUnchangedSince(long frame) {
        return codeChangedAt <= frame;
    }

    /** How often any group has stopped being followed. Take it before looking at a window. */
    public int stops() {
        return stops.get();
    }

    /** Whether a group has stopped being followed since {@link #stops} gave this number. Ask after looking at its window. */
    public boolean hasStoppedSince(int group, int earlierStops) {
        return stoppedAt[group] > earlierStops;
    }

    /** For the writer, which has emptied the group's window and may now miss some of its changes. */
    void stop(int group) {
        stoppedAt[group] = stops.get() + 1;
        stops.incrementAndGet();
    }

    /** For the writer, at each change of a row. */
    void raise(byte[] key, int length, long stamp) {
        long id = Table.idOf(key, length);
        if (id == Table.DEPLOYMENT && stamp > codeChangedAt) {
            codeChangedAt = stamp;
        }
        if (id >= 0) {
            return;
        }
        int table = SLOT_LONGS * slotOf(id);
        for (long grains = grainsOf(table); grains != 0; grains &= grains - 1) {
            int grain = Long.numberOfTrailingZeros(grains);
            int counted = countedBytes(grain, length);
            if (counted <= length) {
                int part = partOf(Keys.hashOfRow(key, counted)) & partMask;
                parts[part] = Math.max(parts[part], stamp);
            }
        }
        if (tables[table + CHANGED_AT] < stamp) {
            tables[table + CHANGED_AT] = stamp;
        }
    }

    int tableSlots() {
        return tableMask + 1;
    }

    static int slotIn(long mark) {
        return (char) (mark >>> TABLE_SHIFT);
    }

    static int grainIn(long mark) {
        return (int) mark >>> GRAIN_SHIFT;
    }

    /** Gives the marks that stand for a row of a service's table, at each of some grains. */
    void forEachMark(int group, byte[] key, int length, int grains, LongConsumer action) {
        long table = Table.idOf(key, length);
        for (int left = grains; left != 0; left &= left - 1) {
            int grain = Integer.numberOfTrailingZeros(left);
            if (grain == TABLE_GRAIN) {
                action.accept(mark(group, table, grain, 0));
            } else if (countedBytes(grain, length) <= length) {
                action.accept(mark(group, table, grain, partOf(Keys.hashOfRow(key, countedBytes(grain, length)))));
            }
        }
    }

    private static int countedBytes(int grain, int keyLength) {
        return grain == ROW_GRAIN ? keyLength : Long.BYTES + GRAIN_BYTES[grain];
    }

    /** The grains at which to stamp a table's next change, with those that have been asked for since its last. */
    private long grainsOf(int table) {
        long grains = tables[table + STAMPED_GRAINS] | tables[table + WANTED_GRAINS];
        if (grains != tables[table + STAMPED_GRAINS]) {
            if (parts.length == 0) {
                parts = new long[partMask + 1];
            }
            tables[table + STAMPED_AFTER] = tables[table + CHANGED_AT];
            LONGS.setRelease(tables, table + STAMPED_GRAINS, grains);
        }
        return grains;
    }

    private boolean isPartUnchangedSince(int table, int grainAndPart, long frame) {
        int grain = grainAndPart >>> GRAIN_SHIFT;
        if (((long) LONGS.getAcquire(tables, table + STAMPED_GRAINS) & 1L << grain) != 0) {
            return tables[table + STAMPED_AFTER] <= frame && parts[grainAndPart & partMask] <= frame;
        }
        if (grain != TABLE_GRAIN) {
            // A wish that is lost in a race is made again.
            tables[table + WANTED_GRAINS] |= 1L << grain;
        }
        return false;
    }

    /** How many of its first bytes every key from one bound up to the other has in common with the first. */
    private static int sharedLength(byte[] from, byte[] to) {
        int same = Arrays.mismatch(from, to);
        boolean endsPrefix =
                same >= 0 && same < from.length && to.length == same + 1 && to[same] == (byte) (from[same] + 1);
        return endsPrefix ? same + 1 : same;
    }

    private long mark(int group, long table, int grain, int part) {
        return markOfGroup(group) | (long) slotOf(table) << TABLE_SHIFT | (long) grain << GRAIN_SHIFT | part;
    }

    /** Ids are hashes already. */
    int slotOf(long table) {
        return Math.max(1, (int) table & tableMask);
    }

    private int partOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & PART_HASH_MASK;
    }
}
