package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * Where in the log each replica's newest process has joined, or is about to. An older process may still run, as when a
 * machine wakes after a copy of its disk was started. It has missed what the newer one acknowledged, and must not count as
 * joined. The quorum that lets the newer one join hears of it first, and every later quorum shares a replica with that.
 */
final class Joins {
    private final int self;
    private final LogPosition[] newest = new LogPosition[Topology.MOST_REPLICAS];

    /** What the last list said of this replica. A welcome comes with such a list. */
    private LogPosition told = LogPosition.ORIGIN;

    private LogPosition own = LogPosition.ORIGIN;
    private long highestIndex;

    Joins(int self) {
        this.self = self;
        Arrays.fill(newest, LogPosition.ORIGIN);
    }

    /** Returns whether that is news. */
    boolean note(int replica, LogPosition position) {
        told = replica == self ? position : told;
        if (!isSuperseded(newest[replica], position)) {
            return false;
        }
        newest[replica] = position;
        highestIndex = Math.max(highestIndex, position.index());
        return true;
    }

    /** This process has joined, where it was last told that it would. */
    void join() {
        own = told;
    }

    /** This process goes on as one that had joined there. */
    void resume(LogPosition joined) {
        own = joined;
    }

    /** Only of a process that has joined or resumed. */
    LogPosition own() {
        return own;
    }

    /** Whether a process of a replica that joined there has a successor. */
    boolean hasSuccessor(int replica, LogPosition joined) {
        return isSuperseded(joined, newest[replica]);
    }

    /** A follower that holds the log up to here has been sent the list. */
    long highestIndex() {
        return highestIndex;
    }

    List<LogPosition> list(int replicas) {
        return List.of(Arrays.copyOf(newest, replicas));
    }

    private static boolean isSuperseded(LogPosition one, LogPosition by) {
        return one.term() != by.term() ? one.term() < by.term() : one.index() < by.index();
    }
}
