package dev.stillframe.core.reads.store;

import java.util.Arrays;

/**
 * The heights of one group that a store can answer for, and their stamps. It never changes: its successor writes only
 * beyond its part of the array.
 */
final class Window {
    static final Window NONE = new Window(new long[0], 0, 0, 0);

    private final long[] stamps;
    private final int from;
    private final int to;
    private final long firstHeight;
    private final long oldest;
    private final long newest;
    private final long secondNewest;

    private Window(long[] stamps, int from, int to, long firstHeight) {
        this.stamps = stamps;
        this.from = from;
        this.to = to;
        this.firstHeight = firstHeight;
        this.oldest = from == to ? Long.MAX_VALUE : stamps[from];
        this.newest = from == to ? -1 : stamps[to - 1];
        this.secondNewest = to - from < 2 ? newest : stamps[to - 2];
    }

    static Window at(long height, long stamp) {
        return new Window(new long[] {stamp}, 0, 1, height);
    }

    boolean covers(long frame) {
        return frame >= oldest && frame <= newest;
    }

    long oldest() {
        return oldest;
    }

    long newest() {
        return newest;
    }

    int count() {
        return to - from;
    }

    long newestHeight() {
        return firstHeight + count() - 1;
    }

    long secondOldest() {
        return stamps[from + 1];
    }

    long heightAt(long frame) {
        if (!covers(frame)) {
            return -1;
        }
        // Frames are nearly always a block or two old, and the array is seldom in this processor's cache.
        if (frame >= secondNewest) {
            return frame == newest ? newestHeight() : newestHeight() - 1;
        }
        int place = to - 1;
        for (int step = 1; stamps[place] > frame; step *= 2) {
            place = Math.max(from, place - step);
        }
        if (place + 1 < to && stamps[place + 1] <= frame) {
            int found = Arrays.binarySearch(stamps, place, to, frame);
            place = found >= 0 ? found : ~found - 1;
        }
        return firstHeight + place - from;
    }

    Window with(long stamp) {
        if (stamp <= newest || from == to) {
            throw new IllegalStateException("the stamp " + stamp + " does not follow " + newest);
        }
        if (to == stamps.length) {
            return new Window(Arrays.copyOfRange(stamps, from, to + count()), 0, count(), firstHeight).with(stamp);
        }
        stamps[to] = stamp;
        return new Window(stamps, from, to + 1, firstHeight);
    }

    Window withoutOldest() {
        return new Window(stamps, from + 1, to, firstHeight + 1);
    }
}
