package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.store.ChangeStamps;
import dev.stillframe.core.reads.store.TableHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records what parts of one thread's read depend on, as the marks of {@link ChangeStamps}. Parts nest: each that is
 * {@linkplain #open open} takes all marks from then on. {@link Freshness} tells whether they hold at another frame.
 */
public final class Dependencies {
    /** What {@link #close} returns for a part that used something which no mark stands for. */
    public static final int UNKNOWN = -1;

    /** A part with more depends on its whole tables, which bounds its size and the time to check it. */
    private static final int MOST_FINE_MARKS = 256;

    private static final int MOST_MARKS = 4096;

    private final ChangeStamps stamps;
    private long[] marks = new long[64];
    private int count;
    /** A hash table, for {@link #dropRepeats}. */
    private long[] met = {};

    /** Where each open part's marks start, the innermost last. */
    private int[] starts = new int[4];

    private int open;
    /** So many of the open parts, from the outermost, are unknown. */
    private int spoiled;

    /** Whether the read has used anything that even a {@link Footprint} cannot stand for. */
    private boolean untraceable;

    public Dependencies(ChangeStamps stamps) {
        this.stamps = stamps;
    }

    /** Marks may be added only while this holds. */
    public boolean isOpen() {
        return open > 0;
    }

    public void open() {
        if (open == starts.length) {
            starts = Arrays.copyOf(starts, 2 * open);
        }
        count = open == 0 ? 0 : count;
        starts[open++] = count;
    }

    /** Ends the innermost part, and returns how many marks it has, or {@link #UNKNOWN}. */
    public int close() {
        compact();
        int own = count - starts[--open];
        boolean known = spoiled <= open;
        spoiled = Math.min(spoiled, open);
        return known ? own : UNKNOWN;
    }

    /** One of the marks of the part that has just been closed. */
    public long mark(int index) {
        return marks[starts[open] + index];
    }

    /** Forgets the parts of a read that was stopped. */
    public void clear() {
        open = 0;
        spoiled = 0;
        untraceable = false;
    }

    /** Says that every open part has used something that no mark stands for, such as the time. */
    public void spoil() {
        spoiled = open;
        untraceable = true;
    }

    /** The same for the caller, which matters only to a kept result. A watch has just one. */
    public void spoilForReuse() {
        spoiled = open;
    }

    /** Ends the part that spans a whole read, and returns the marks of its {@link Footprint}, or null if it has none. */
    public long @Nullable [] closeWhole() {
        compact();
        open = 0;
        return untraceable ? null : Arrays.copyOf(marks, count);
    }

    /** A group that was entered, whether or not its rows are read. */
    public void addGroup(int group) {
        add(ChangeStamps.markOfGroup(group));
    }

    public void addRow(TableHandle table, long keyWord) {
        add(stamps.markOfRow(table, keyWord));
    }

    public void addRow(int group, Encoder key) {
        if (isStamped(key.buffer())) {
            add(stamps.markOfRow(group, key.buffer(), key.size()));
        } else {
            spoil();
        }
    }

    public void addRange(int group, Range range) {
        if (isStamped(range.from())) {
            add(stamps.markOfRange(group, range));
        } else {
            spoil();
        }
    }

    public void add(long mark) {
        if (count > starts[open - 1] && marks[count - 1] == ChangeStamps.markOfGroup(ChangeStamps.groupOf(mark))) {
            count--;
        }
        if (count < marks.length || makeRoom()) {
            marks[count++] = mark;
        }
    }

    /** The platform's own rows are not. The time of day follows from one, and from the frame. */
    private static boolean isStamped(byte[] key) {
        return key[0] < 0;
    }

    private boolean makeRoom() {
        if (count < MOST_MARKS) {
            marks = Arrays.copyOf(marks, 2 * count);
            return true;
        }
        if (spoiled < open || !untraceable) {
            compact();
        }
        if (count > MOST_MARKS - MOST_FINE_MARKS) {
            spoil();
        }
        return count < MOST_MARKS;
    }

    /** Leaves the innermost part as few marks as say the same, or a little more. */
    private void compact() {
        int start = starts[open - 1];
        dropRepeats(start);
        if (count - start > MOST_FINE_MARKS) {
            for (int i = start; i < count; i++) {
                marks[i] = ChangeStamps.markOfTable(marks[i]);
            }
            dropRepeats(start);
        }
    }

    /** Any mark names its group, so the group's own is a repeat too. */
    private void dropRepeats(int start) {
        int end = count;
        int slots = Integer.highestOneBit(4 * (end - start) + 1) << 1;
        met = met.length < slots ? new long[slots] : met;
        Arrays.fill(met, 0, slots, 0);
        for (int i = start; i < end; i++) {
            long ofGroup = ChangeStamps.markOfGroup(ChangeStamps.groupOf(marks[i]));
            if (marks[i] != ofGroup) {
                var _ = meet(ofGroup, slots);
            }
        }
        count = start;
        for (int i = start; i < end; i++) {
            if (meet(marks[i], slots)) {
                marks[count++] = marks[i];
            }
        }
    }

    /** Returns whether a mark is new to the first slots of {@link #met}. */
    private boolean meet(long mark, int slots) {
        // No mark is all ones.
        long entry = ~mark;
        int slot = (int) ((mark * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(slots - 1));
        while (met[slot] != 0) {
            if (met[slot] == entry) {
                return false;
            }
            slot = (slot + 1) & (slots - 1);
        }
        met[slot] = entry;
        return true;
    }
}
