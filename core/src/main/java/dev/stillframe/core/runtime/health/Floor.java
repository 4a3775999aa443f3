package dev.stillframe.core.runtime.health;

import java.util.Arrays;

/**
 * The quickest of a neighbour's latest round trips. Stalls lengthen some trips and a slow link all, so this shows the link even on a
 * noisy host. It spans several trips that do not overlap, of which one stall can hold up only one.
 */
final class Floor {
    private static final int TRIPS = 4;

    /** Each place has the least of one trip and those that began during it. */
    private final long[] least = new long[TRIPS];

    private int newest;
    private long newestEndedAt = Long.MIN_VALUE;

    void add(long sentAt, long tripMicros, long now) {
        if (sentAt >= newestEndedAt) {
            newest = (newest + 1) % TRIPS;
            newestEndedAt = now;
            least[newest] = tripMicros;
        } else {
            least[newest] = Math.min(least[newest], tripMicros);
        }
    }

    /** It is 0 until there have been enough trips. */
    long micros() {
        return Arrays.stream(least).min().orElseThrow();
    }

    void clear() {
        Arrays.fill(least, 0);
    }
}
