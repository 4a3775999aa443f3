package dev.stillframe.core.reads.store;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Entries of bytes by their hashes, outside the heap, in the memory that a store's rows leave. The newest push out the oldest. Any
 * thread may add one or look for one, and none waits: a thread that finds another adding gives up.
 *
 * <p>The rule: {@link #copy} gives a whole entry as it was added, or nothing. It may have been added under another hash.
 *
 * <pre>
 * the index: buckets of eight slots | segments of entries
 * slot: a tag from the hash (14 bits) | the lap in which its segment was filled (16) | length (10) | offset (24)
 * </pre>
 *
 * Length and offset count units of 32 bytes. A segment's lap changes before its bytes do.
 */
public final class ResultRing {
    /** No slot. */
    static final long NONE = 0;

    static final int BUCKET_BYTES = 64;

    private static final long MOST_RING_BYTES = 512 << 20;
    private static final long LEAST_RING_BYTES = 256 << 10;
    private static final int SEGMENTS = 64;

    private static final int UNIT_SHIFT = 5;
    private static final int LENGTH_SHIFT = 24;
    private static final int LAP_SHIFT = 34;
    private static final int TAG_SHIFT = 50;
    private static final int MOST_UNITS = (1 << (LAP_SHIFT - LENGTH_SHIFT)) - 1;

    private final long indexBytes;
    private final int bucketShift;
    private final int segmentShift;
    /** By segment, the lap in which it was filled, or 0 if it is empty. */
    private final AtomicLongArray laps = new AtomicLongArray(SEGMENTS);

    /** Null until the first entry. */
    private volatile @Nullable Region region;

    private volatile int allowedSegments;
    private final Head head = new Head();

    /** Where the next entry goes. It belongs to the thread that has taken it, and lies apart from what lookups read. */
    private static final class Head {

        long lap = 1;
        long offset;
        long usedSegments;
        final AtomicBoolean taken = new AtomicBoolean();
    }

    /** It has no room until it is given a {@link #limit}, and never more than a quarter of so many bytes. */
    ResultRing(long storeBytes, int ringBytesPerIndexByte) {
        long ringBytes = Long.highestOneBit(Math.clamp(storeBytes / 4, LEAST_RING_BYTES, MOST_RING_BYTES));
        this.indexBytes = ringBytes / ringBytesPerIndexByte;
        this.bucketShift = Long.SIZE - Long.numberOfTrailingZeros(indexBytes / BUCKET_BYTES);
        this.segmentShift = Long.numberOfTrailingZeros(ringBytes / SEGMENTS);
    }

    /** A longer entry is not kept. */
    public int mostEntryBytes() {
        return Math.min(MOST_UNITS << UNIT_SHIFT, 1 << segmentShift);
    }

    /** What its entries can take at most, which is a power of two. */
    public long mostBytes() {
        return (long) SEGMENTS << segmentShift;
    }

    /** Whether it has any memory to keep entries in. */
    public boolean hasRoom() {
        return allowedSegments > 0;
    }

    /** About the memory that it has taken. */
    public long usedBytes() {
        return head.usedSegments == 0 ? 0 : indexBytes + (head.usedSegments << segmentShift);
    }

    /** Keeps the start of an array in the place of any entry with its hash, and returns whether it did. */
    public boolean add(long hash, byte[] entry, int length) {
        if (length > mostEntryBytes() || !head.taken.compareAndSet(false, true)) {
            return false;
        }
        try {
            int units = Math.ceilDiv(length, 1 << UNIT_SHIFT);
            Region memory = roomFor(units << UNIT_SHIFT);
            if (memory == null) {
                return false;
            }
            memory.write(entry, length, indexBytes + head.offset);
            VarHandle.releaseFence();
            memory.setWord(
                    placeFor(memory, hash),
                    tagOf(hash) << TAG_SHIFT
                            | (long) (char) head.lap << LAP_SHIFT
                            | (long) units << LENGTH_SHIFT
                            | head.offset >> UNIT_SHIFT);
            head.offset += units << UNIT_SHIFT;
            return true;
        } finally {
            head.taken.setRelease(false);
        }
    }

    /** Takes no more than this from now on, and gives the rest back. If a thread is adding, that waits for the next call. */
    public void limit(long bytes) {
        int allowed = Math.clamp((bytes - indexBytes) >> segmentShift, 0, SEGMENTS);
        if (allowed != allowedSegments) {
            allowedSegments = allowed;
        }
        if (allowed < SEGMENTS && laps.get(allowed) != 0 && head.taken.compareAndSet(false, true)) {
            try {
                emptyFrom(allowed);
            } finally {
                head.taken.set(false);
            }
        }
    }

    @Nullable
    Region region() {
        return region;
    }

    long bucketOf(long hash) {
        return (hash >>> bucketShift) * BUCKET_BYTES;
    }

    /** The slot with a hash's tag, whose entry may be gone, or {@link #NONE}. */
    long slotOf(Region memory, long hash) {
        long line = memory.line(bucketOf(hash));
        long tag = tagOf(hash);
        // Most entries are in their buckets' first slots, which fill first.
        for (int at = 0; at < BUCKET_BYTES; at += Long.BYTES) {
            long slot = memory.word(line + at);
            if (slot >>> TAG_SHIFT == tag) {
                return slot;
            }
        }
        return NONE;
    }

    /** Where a slot's entry lies in the region. */
    long startOf(long slot) {
        return indexBytes + offsetOf(slot);
    }

    /** With some bytes to spare after the entry's own. */
    static int lengthOf(long slot) {
        return ((int) (slot >>> LENGTH_SHIFT) & MOST_UNITS) << UNIT_SHIFT;
    }

    /** Copies a slot's entry, and returns false if it was gone before the copy was whole. */
    boolean copy(Region memory, long slot, byte[] into) {
        VarHandle.acquireFence();
        long lap = laps.get(segmentOf(slot));
        if (!isOfLap(slot, lap)) {
            return false;
        }
        memory.read(startOf(slot), into, 0, lengthOf(slot));
        VarHandle.loadLoadFence();
        return laps.get(segmentOf(slot)) == lap;
    }

    /** Moves the head to where so many bytes fit in one segment. Null if there is no memory. */
    private @Nullable Region roomFor(int bytes) {
        long left = -head.offset & ((1L << segmentShift) - 1);
        if (bytes <= left) {
            return region;
        }
        int allowed = allowedSegments;
        if (allowed == 0) {
            return null;
        }
        head.offset += left;
        if (head.offset >> segmentShift >= allowed) {
            beginLap();
        }
        int segment = (int) (head.offset >> segmentShift);
        Region memory = mapped();
        if (memory == null || !memory.growTo(indexBytes + ((segment + 1L) << segmentShift))) {
            beginLap();
            allowedSegments = segment;
            return null;
        }
        laps.set(segment, head.lap);
        VarHandle.storeStoreFence();
        head.usedSegments = Math.max(head.usedSegments, segment + 1);
        return memory;
    }

    /** Null if the system has no addresses left for it. */
    private @Nullable Region mapped() {
        if (region == null) {
            region = Region.mapped(indexBytes + ((long) SEGMENTS << segmentShift));
        }
        return region;
    }

    private void beginLap() {
        head.offset = 0;
        if ((char) ++head.lap == 0) {
            // A slot has only so much of its lap, so none may outlive this one.
            emptyFrom(0);
            head.lap++;
        }
    }

    /** Gives the system the segments from one on, and with the first one the index. */
    private void emptyFrom(int first) {
        for (int segment = first; segment < SEGMENTS; segment++) {
            laps.set(segment, 0);
        }
        Region memory = region;
        if (memory != null && head.usedSegments > first) {
            if (first == 0) {
                memory.memory().asSlice(0, indexBytes).fill((byte) 0);
            }
            long from = first == 0 ? 0 : indexBytes + ((long) first << segmentShift);
            memory.release(from, indexBytes + (head.usedSegments << segmentShift) - from);
            head.usedSegments = first;
        }
        if (head.offset > (long) first << segmentShift) {
            beginLap();
        }
    }

    /** Where a hash's slot goes: over the one with its tag, or else over the oldest. */
    private long placeFor(Region memory, long hash) {
        long bucket = bucketOf(hash);
        long place = bucket;
        long oldest = Long.MAX_VALUE;
        for (long at = bucket; at < bucket + BUCKET_BYTES; at += Long.BYTES) {
            long slot = memory.word(memory.line(bucket) + at - bucket);
            if (slot != NONE && slot >>> TAG_SHIFT == tagOf(hash)) {
                return at;
            }
            long order = (char) (slot >>> LAP_SHIFT) * MOST_RING_BYTES + offsetOf(slot);
            if (order < oldest) {
                oldest = order;
                place = at;
            }
        }
        return place;
    }

    private static boolean isOfLap(long slot, long lap) {
        return lap != 0 && (char) (slot >>> LAP_SHIFT) == (char) lap;
    }

    /** Of bits that pick no bucket. An empty slot has the tag 0. */
    private static long tagOf(long hash) {
        return Math.max(1, hash << (Long.SIZE / 3) >>> TAG_SHIFT);
    }

    private static long offsetOf(long slot) {
        return (slot & ((1 << LENGTH_SHIFT) - 1)) << UNIT_SHIFT;
    }

    private int segmentOf(long slot) {
        return (int) (offsetOf(slot) >> segmentShift);
    }
}
