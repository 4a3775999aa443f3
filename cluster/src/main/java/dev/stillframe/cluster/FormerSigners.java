package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Reads from the nodes' clocks the frames at which the {@link Signers} of a change begin and end. */
final class FormerSigners {
    /** How long a command may take to put its change into effect, before its file refuses what the old keys go on signing. */
    private static final long RETIRING_MICROS = 30_000_000;

    private FormerSigners() {}

    /**
     * Returns once no read can still have a frame from before this call. So a smaller majority that begins afterwards
     * counts for no frame that the cluster had when the command began.
     */
    static void awaitReadsUnderWay(ClusterConfig config, AdminClient admin, Watch watch) {
        long begun = awaitClocks(config, admin, watch).getMax();
        long waitMicros = longestReadMicros(config);
        watch.progress()
                .accept("waiting " + Math.ceilDiv(waitMicros, 1_000_000) + " s for the reads that are under way");
        sleep(waitMicros);
        // A node that is cut off may not have heard of a leap of the stamps.
        watch.await(
                "nodes to hear the cluster's clock",
                () -> admin.survey(config.members()).stream()
                        .filter(node -> isSure(node) && node.clockMicros() - waitMicros < begun)
                        .map(node -> node.member().id())
                        .toList());
    }

    /** For a change that is about to be proposed. If it changes the votes, every group has settled under the present ones. */
    static Signers begun(ClusterConfig config, Topology next, List<byte[]> newKeys, AdminClient admin, Watch watch) {
        requireFinishedReplacements(config, admin);
        Signers signers = config.changes().signers();
        boolean changesVotes = next.voting() != config.topology().voting();

        LongSummaryStatistics clocks = awaitClocks(config, admin, watch);
        long from = oldestFrame(config, clocks);
        return (changesVotes ? signers.withVotersEnded(clocks.getMax() + NodeStatus.FRAME_MARGIN_MICROS) : signers)
                .withVoters(config.topology(), next, from)
                .withKeysBegun(newKeys, from)
                .withRetiringUntil(clocks.getMax() + RETIRING_MICROS);
    }

    /**
     * A change could remove the node, and its replacement could then never give the old key its end. One that is under way may
     * still go on or be undone, since a replacement can be waiting for that.
     */
    private static void requireFinishedReplacements(ClusterConfig config, AdminClient admin) {
        if (!config.changes().unfinished().isEmpty() || retiredWithNoEnd(config).isEmpty()) {
            return;
        }
        List<String> advice = Replacement.unfinished(config, admin.survey(config.members()));
        if (!advice.isEmpty()) {
            throw new ClusterException("the nodes cannot change yet: " + String.join(" ", advice));
        }
    }

    /** For a command whose change is in effect. It returns once the end has passed. */
    static Signers ended(ClusterConfig config, AdminClient admin, Watch watch) {
        Signers signers = config.changes().signers();
        List<byte[]> keys = retiredWithNoEnd(config).stream()
                .filter(key -> !signers.hasLimit(key))
                .toList();
        if (keys.isEmpty() && !signers.hasOpenVoters()) {
            return signers;
        }
        long end = passedEnd(awaitClocks(config, admin, watch).getMax());
        return signers.withVotersEnded(end).withKeysEnded(keys, end);
    }

    static List<byte[]> retiredWithNoEnd(ClusterConfig config) {
        Signers signers = config.changes().signers();
        return config.everyMember().stream()
                .flatMap(member -> (config.topology().hasNode(member.node())
                                ? member.retiredKeys()
                                : member.publicKeys())
                        .stream())
                .filter(key -> !signers.hasEnd(key))
                // A shared node goes on using the key of a replica that has left it.
                .filter(key -> config.processes().stream().noneMatch(node -> Arrays.equals(node.publicKey(), key)))
                .toList();
    }

    /** The first frame for the key of a node that takes another's place. It is 0 if no node is sure of the time. */
    static long successorsStart(ClusterConfig config, List<NodeStatus> nodes) {
        LongSummaryStatistics clocks = sureClocks(nodes).summaryStatistics();
        return clocks.getCount() == 0 ? 0 : oldestFrame(config, clocks);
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
        return likelyClock(nodes, lastStamp) + RETIRING_MICROS;
    }

    private static long likelyClock(List<NodeStatus> nodes, long lastStamp) {
        long clock = sureClocks(nodes).max().orElseGet(() -> System.currentTimeMillis() * 1000);
        return nodes.stream()
                .mapToLong(NodeStatus::clockMicros)
                .reduce(Math.max(lastStamp, ClusterClock.withLeapsOf(lastStamp, clock)), Math::max);
    }

    private static long passedEnd(long clock) {
        sleep(NodeStatus.FRAME_MARGIN_MICROS);
        return clock + NodeStatus.FRAME_MARGIN_MICROS;
    }

    /** Of the reads that may be under way. */
    private static long oldestFrame(ClusterConfig config, LongSummaryStatistics clocks) {
        return Math.max(0, clocks.getMin() - longestReadMicros(config));
    }

    private static long longestReadMicros(ClusterConfig config) {
        return config.limits().micros(Limit.STALENESS_MS)
                + config.limits().micros(Limit.MAX_DEADLINE_MS)
                + NodeStatus.FRAME_MARGIN_MICROS;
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
