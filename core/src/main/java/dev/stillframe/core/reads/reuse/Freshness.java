package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.store.ChangeStamps;
import dev.stillframe.core.reads.store.Cursor;
import java.lang.invoke.VarHandle;

/**
 * Tells one thread whether what was read from its store at one frame is the same at another, earlier or later.
 *
 * <p>A store misses changes while it does not follow a group. So whatever is read must be noted with {@link #stops}, and only if it
 * {@linkplain #isUnbroken was read} without a break.
 */
public final class Freshness {
    private final ChangeStamps stamps;
    private final Cursor cursor;
    /** By group, the last {@link #turn} in which its window was seen to cover the frame, with no stop since the turn began. */
    private final long[] coveredIn = new long[Topology.MOST_GROUPS];

    private long turn = 1;
    private long frame;
    private int stops;

    public Freshness(ChangeStamps stamps, Cursor cursor) {
        this.stamps = stamps;
        this.cursor = cursor;
    }

    /** Sets the frame to compare with. It comes before any row is read there. */
    public void moveTo(long nextFrame) {
        int nextStops = stamps.stops();
        // Reads that follow one another mostly share a frame, and what was seen of the windows still holds for them.
        turn += nextFrame == frame && nextStops == stops ? 0 : 1;
        frame = nextFrame;
        stops = nextStops;
    }

    public long frame() {
        return frame;
    }

    public int stops() {
        return stops;
    }

    /** Whether the store has followed the same groups ever since {@link #moveTo}. */
    public boolean isUnbroken() {
        VarHandle.loadLoadFence();
        return stamps.stops() == stops;
    }

    /** Whether a mark's rows are the same as at the frame where they were read. False if that is not known. */
    public boolean holds(long mark, long readAt, int stopsThen) {
        int group = ChangeStamps.groupOf(mark);
        return (coveredIn[group] == turn || isCovered(group))
                && (stopsThen == stops || (stopsThen < stops && !stamps.hasStoppedSince(group, stopsThen)))
                && stamps.isUnchangedSince(mark, Math.min(readAt, frame));
    }

    private boolean isCovered(int group) {
        boolean covered = cursor.heightAt(group, frame) >= 0 && !stamps.hasStoppedSince(group, stops);
        coveredIn[group] = covered ? turn : 0;
        return covered;
    }
}
