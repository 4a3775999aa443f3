package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Reads from the nodes' clocks the frames at which the {@link Signers} of a replacement or an upgrade begin and end. */
final class FormerSigners {
    private FormerSigners() {}

    /** The first frame for the key of a node that takes another's place. It is 0 if no node is sure of the time. */
    static long successorsStart(ClusterConfig config, List<NodeStatus> nodes) {
        LongSummaryStatistics clocks = sureClocks(nodes).summaryStatistics();
        return clocks.getCount() == 0 ? 0 : Signers.oldestFrameInUse(clocks.getMin(), config.limits());
    }

    /**
     * The last frame for the key of a node that has been fenced, once that has passed. It cannot wait for a node to be ready,
     * since the group may need the successor for that. If no node is sure of the time, the clock of this machine counts too.
     */
    static long predecessorsEnd(List<NodeStatus> nodes, long lastStamp) {
        return passedEnd(likelyClock(nodes, lastStamp));
    }

    /** The last frame for the key of a node that is about to be fenced, should its command get no further. */
    static long predecessorsLimit(List<NodeStatus> nodes, long lastStamp) {
        return likelyClock(nodes, lastStamp) + Signers.RETIRING_MICROS;
    }

    private static long likelyClock(List<NodeStatus> nodes, long lastStamp) {
        long clock = sureClocks(nodes).max().orElseGet(() -> System.currentTimeMillis() * 1000);
        return nodes.stream()
                .mapToLong(NodeStatus::clockMicros)
                .reduce(Math.max(lastStamp, ClusterClock.withLeapsOf(lastStamp, clock)), Math::max);
    }

    private static long passedEnd(long clock) {
        sleep(Signers.FRAME_MARGIN_MICROS);
        return clock + Signers.FRAME_MARGIN_MICROS;
    }

    static LongSummaryStatistics awaitClocks(ClusterConfig config, AdminClient admin, Watch watch) {
        var clocks = new LongSummaryStatistics();
        watch.await("the time", () -> {
            sureClocks(admin.survey(config.members())).forEach(clocks);
            return clocks.getCount() > 0 ? List.of() : List.of("no node is ready");
        });
        return clocks;
    }

    private static LongStream sureClocks(List<NodeStatus> nodes) {
        return nodes.stream().filter(FormerSigners::isSure).mapToLong(NodeStatus::clockMicros);
    }

    static boolean isSure(NodeStatus node) {
        return node.isReady() || node.isLeader();
    }

    private static void sleep(long micros) {
        try {
            Thread.sleep(Duration.ofNanos(micros * 1000));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted. Run this command again", e);
        }
    }
}
