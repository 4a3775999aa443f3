package dev.stillframe.core.reads.export;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A queue of blocks' rows, in the order of their stamps. Every replica adds to it for each block and table, and keeps that for
 * minutes. So it lies in two arrays, and each block costs the collector only its rows.
 */
final class StampedRows {
    private static final int LEAST_SLOTS = 4;

    private long[] stamps = {};
    private byte[][] rows = {};
    private int first;
    private int end;

    boolean isEmpty() {
        return first == end;
    }

    long firstStamp() {
        return stamps[first];
    }

    void add(long stamp, byte[] added) {
        if (!isEmpty() && stamp <= stamps[end - 1]) {
            throw new IllegalArgumentException("the stamp " + stamp + " does not follow " + stamps[end - 1]);
        }
        if (end == stamps.length) {
            reallocate();
        }
        stamps[end] = stamp;
        rows[end++] = added;
    }

    byte[] removeFirst() {
        byte[] removed = rows[first];
        Arrays.fill(rows, first, ++first, null);
        if (first > stamps.length / 2) {
            reallocate();
        }
        return removed;
    }

    /** Those that are stamped after a frame, up to and including the first block that comes after {@code enoughBytes}. */
    SortedMap<Long, byte[]> after(long frame, long enoughBytes) {
        int found = Arrays.binarySearch(stamps, first, end, frame);
        SortedMap<Long, byte[]> later = new TreeMap<>();
        long bytes = 0;
        for (int i = found < 0 ? ~found : found + 1; i < end; i++) {
            later.put(stamps[i], rows[i]);
            if (bytes >= enoughBytes) {
                break;
            }
            bytes += rows[i].length;
        }
        return later;
    }

    private void reallocate() {
        int slots = LEAST_SLOTS + (end - first) * 3 / 2;
        stamps = Arrays.copyOfRange(stamps, first, first + slots);
        rows = Arrays.copyOfRange(rows, first, first + slots);
        end -= first;
        first = 0;
    }
}
