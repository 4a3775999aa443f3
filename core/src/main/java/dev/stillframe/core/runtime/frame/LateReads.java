package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * The reads that wait for one late group to reach their token. They have a room of their own, so that they shut out no read of
 * other groups, and stand in the order in which they can go on, so that a turn looks only at the first.
 */
final class LateReads {
    /** Over a second of one reader's pages with a new token, at the benchmark's peak. */
    private static final int MOST = 4_096;

    private static final long SWEEP_MICROS = 10_000;

    private static final class Line {
        final PriorityQueue<WaitingRead> reads = new PriorityQueue<>(
                Comparator.comparingLong(read -> read.choice().earliest()));
        WaitingRead last;

        Line(WaitingRead first) {
            last = first;
        }
    }

    private final Timers timers;
    private final Map<Integer, Line> byGroup = new TreeMap<>();
    private int count;
    private long sweepAt = Long.MAX_VALUE;

    LateReads(Timers timers) {
        this.timers = timers;
    }

    int count() {
        return count;
    }

    boolean isFull() {
        return count >= MOST;
    }

    void add(WaitingRead read) {
        Line line = byGroup.computeIfAbsent(read.choice().lateGroup(), _ -> new Line(read));
        line.reads.add(read);
        line.last = read;
        count++;
        sweepAt = Math.min(sweepAt, read.untilMicros());
    }

    /**
     * Gives back the reads that can go on, or are out of time.
     *
     * @param reach gives the frame up to which this node has a group's attestation and rows
     * @param ask takes the first and the last of each group's other reads, whose questions serve all of them
     */
    void turn(IntToLongFunction reach, Consumer<WaitingRead> ask) {
        if (count == 0) {
            sweepAt = Long.MAX_VALUE;
            return;
        }
        List<Runnable> replies = new ArrayList<>();
        if (timers.isDue(sweepAt)) {
            sweep(replies);
        }
        byGroup.forEach((group, line) -> {
            while (!line.reads.isEmpty() && line.reads.element().choice().earliest() <= reach.applyAsLong(group)) {
                WaitingRead read = line.reads.remove();
                Verdict verdict = read.choice().catchUp(reach.applyAsLong(group));
                replies.add(() -> read.done().accept(verdict));
                line.last = read.equals(line.last) && !line.reads.isEmpty() ? line.reads.element() : line.last;
            }
            if (!line.reads.isEmpty()) {
                ask.accept(line.reads.element());
                ask.accept(line.last);
            }
        });
        byGroup.values().removeIf(line -> line.reads.isEmpty());
        count -= replies.size();
        if (!replies.isEmpty()) {
            timers.wakeIn(0);
            replies.forEach(Runnable::run);
        }
    }

    private void sweep(List<Runnable> replies) {
        long next = Long.MAX_VALUE;
        for (Line line : byGroup.values()) {
            line.reads.removeIf(read -> read.untilMicros() <= timers.now()
                    && replies.add(() -> read.done().accept(Verdict.REFUSE)));
            for (WaitingRead read : line.reads) {
                next = Math.min(next, read.untilMicros());
                line.last = line.last.untilMicros() <= timers.now() ? read : line.last;
            }
        }
        sweepAt = Math.max(next, timers.now() + SWEEP_MICROS);
        timers.wakeAt(sweepAt);
    }
}
