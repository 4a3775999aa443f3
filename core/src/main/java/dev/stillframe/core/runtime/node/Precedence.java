package dev.stillframe.core.runtime.node;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Puts updates before long reads, on a node that holds a replica of a group which cannot keep up. Such reads, and the collector behind
 * them, take the cores that consensus needs. They keep a tenth of one thread, so that no flood of updates shuts them out.
 *
 * <p>A read that only computes, and only in other groups, is a <em>bystander</em>. It takes one slow lane at most and leaves the
 * collector little, so it keeps its place: groups are independent.
 *
 * <p>All the seats of a process share one, and any thread may use it.
 */
public final class Precedence {
    /** How long one request to give way holds. */
    public static final long HOLD_MICROS = 2_000_000;

    private static final int REST_PER_WORK = 9;
    private static final int REST_PER_JUDGING = 2;
    private static final long LONGEST_JUDGING_MICROS = 50_000;

    /** A longer step has stalled, or its machine was paused. */
    private static final long LONGEST_STEP_MICROS = 400_000;

    /** A read that has had this much of rows by the time that it proves long is no bystander. */
    private static final long MANY_ROW_BYTES = 256 << 10;

    private final Map<Integer, Long> behindUntil = new ConcurrentHashMap<>();
    private final AtomicLong givingWayUntil = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong judgesAgainAt = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong restingUntil = new AtomicLong(Long.MIN_VALUE);

    /**
     * Whether a leader may now take a step in judging a jar. That holds up the replicas' thread, and all the groups that the process leads
     * are asked at once, so each step is followed by a longer pause.
     */
    public boolean admitsJudging(long now) {
        return now >= judgesAgainAt.get();
    }

    public void judgingTook(long micros, long now) {
        judgesAgainAt.set(now + REST_PER_JUDGING * Math.min(micros, LONGEST_JUDGING_MICROS));
    }

    public void giveWay(int group, long now) {
        behindUntil.put(group, now + HOLD_MICROS);
        givingWayUntil.accumulateAndGet(now + HOLD_MICROS, Math::max);
    }

    public boolean isGivingWay(long now) {
        return now < givingWayUntil.get();
    }

    /** For a read that has proved long, with the groups that it has entered and the rows that it has had. */
    public boolean isBystander(IntStream groups, long rowBytes, long now) {
        return rowBytes < MANY_ROW_BYTES
                && groups.allMatch(group -> now >= behindUntil.getOrDefault(group, Long.MIN_VALUE));
    }

    public boolean admitsLongRead(long now) {
        return !isGivingWay(now) || now >= restingUntil.get();
    }

    /** Hears of a step that a long read has just ended. */
    public void longReadTook(long micros, long now) {
        if (isGivingWay(now)) {
            long restMicros = REST_PER_WORK * Math.min(micros, LONGEST_STEP_MICROS);
            restingUntil.updateAndGet(until -> Math.max(until, now) + restMicros);
        }
    }
}
