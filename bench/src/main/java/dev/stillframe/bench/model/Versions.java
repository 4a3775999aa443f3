package dev.stillframe.bench.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one row has been since each stamp that changed it. */
final class Versions {
    private long[] stamps = new long[1];
    private long[][] rows = new long[1][];
    private int size;

    void put(long stamp, long[] row) {
        if (size == 0 || stamps[size - 1] != stamp) {
            if (size == stamps.length) {
                stamps = Arrays.copyOf(stamps, 2 * size);
                rows = Arrays.copyOf(rows, 2 * size);
            }
            stamps[size++] = stamp;
        }
        rows[size - 1] = row;
    }

    /** The stamp of its first change after this one, or {@link Long#MAX_VALUE}. */
    long changeAfter(long stamp) {
        int found = Arrays.binarySearch(stamps, 0, size, stamp + 1);
        int index = found >= 0 ? found : ~found;
        return index < size ? stamps[index] : Long.MAX_VALUE;
    }

    /** Null if the row had not yet changed. */
    long @Nullable [] at(long stamp) {
        int found = Arrays.binarySearch(stamps, 0, size, stamp);
        int index = found >= 0 ? found : -found - 2;
        return index < 0 ? null : rows[index];
    }
}
