package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.frame.Anchors.Bound;

/**
 * All that a node knew of frames at one moment. Nothing in it ever changes, so any thread may use it. Arrays are by group.
 *
 * @param stable the newest frame that all words cover and this node's feeds have reached, leaving out silent groups
 * @param stableWords the words as they were when that frame was taken. Newer ones may have doubts beyond it
 * @param heardByAll the newest frame that the words cover with no group left out
 * @param newest the latest seal of any group
 * @param live the groups that are not left out
 * @param liveEarliest the earliest frame at which those are in order
 * @param vouchedAt all that any group had acknowledged by this time is in the stable frame, which is in order for all
 * @param wallLeadMicros how far the wall clock was ahead of the monotonic one
 * @param leastWallLeadMicros the least that it has been ahead within the staleness limit, since it last jumped
 */
record View(
        long stable,
        OrderReport[] stableWords,
        OrderReport[] words,
        long heardByAll,
        long newest,
        Heights live,
        long liveEarliest,
        Bound[] reached,
        Bound[] youngest,
        Bound anchor,
        long vouchedAt,
        long wallLeadMicros,
        long leastWallLeadMicros) {
    static final long UNKNOWN = Long.MAX_VALUE;
    static final View NONE = new View(
            0,
            new OrderReport[0],
            new OrderReport[0],
            0,
            0,
            new Heights(0),
            0,
            new Bound[0],
            new Bound[0],
            Bound.NONE,
            Long.MIN_VALUE,
            0,
            0);

    static OrderReport wordOf(int group, OrderReport[] words) {
        return group < words.length ? words[group] : OrderReport.NONE;
    }

    /** Whether a run meets every rule of its {@link Choice} whichever groups it touched, as nearly all do. */
    @SuppressWarnings("ReferenceEquality")
    boolean vouchesFor(long frame, OrderReport[] by, long sinceMicros, Heights touched) {
        return frame == stable
                && by == stableWords
                && vouchedAt >= sinceMicros
                && touched.next(by.length) < 0
                && areLive(touched);
    }

    /** A group that has been removed has no part in {@link #vouchedAt}, though the frame may still have its shards. */
    private boolean areLive(Heights touched) {
        int group = touched.next(0);
        while (group >= 0 && live.has(group)) {
            group = touched.next(group + 1);
        }
        return group < 0;
    }

    /** A frame that has all that a group had acknowledged by a time on this node's clock, or {@link #UNKNOWN}. */
    long acknowledgedBy(int group, long atMicros) {
        if (group >= reached.length) {
            return UNKNOWN;
        }
        if (reached[group].atMicros() >= atMicros) {
            return reached[group].stamp();
        }
        return youngest[group].atMicros() >= atMicros ? youngest[group].stamp() : UNKNOWN;
    }

    /** The earliest frame at which these groups' updates are in their true order. */
    static long earliestInOrder(Heights touched, OrderReport[] words) {
        long earliest = 0;
        for (int group = firstOfSeveral(touched); group >= 0; group = touched.next(group + 1)) {
            earliest = Math.max(earliest, wordOf(group, words).doubtOf(touched));
        }
        return earliest;
    }

    /** The latest frame at which that is known. */
    static long latestInOrder(Heights touched, OrderReport[] words) {
        long latest = Long.MAX_VALUE;
        for (int group = firstOfSeveral(touched); group >= 0; group = touched.next(group + 1)) {
            latest = Math.min(latest, wordOf(group, words).heardOf(touched));
        }
        return latest;
    }

    /** One group's log is in order by itself. */
    private static int firstOfSeveral(Heights touched) {
        int first = touched.next(0);
        return first < 0 || touched.next(first + 1) < 0 ? -1 : first;
    }
}
