package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes a running cluster to another layout, one replica of every group at a time. Each step has three parts:
 *
 * <ol>
 *   <li>The old nodes stop, and the other replicas catch up with each other. So nothing is left that only a minority of them has.
 *   <li>An epoch gives the replicas to new nodes, as their next generation. Until it is agreed, the old nodes can start again.
 *   <li>The new nodes start blank, and copy their groups' states. Like any blank replica, each votes only once it has caught up.
 * </ol>
 *
 * @param sets how many sets of shared nodes there are to be, or 0 for separate nodes
 */
record LayoutChange(Epochs epochs, Watch watch, int sets, Newcomers where) {
    static final String COMMAND = "layout ";
    private static final String SHARED = COMMAND + "shared --nodes ";

    /** The usual number of nodes depends on the hosts, which an unfinished change has altered. So that one's number stands. */
    static LayoutChange of(Epochs epochs, Watch watch, NodeLayout layout, @Nullable Integer nodes, Newcomers where) {
        ClusterConfig config = epochs.config();
        String unfinished = config.changes().unfinished();
        boolean resumes = nodes == null && layout == NodeLayout.SHARED && unfinished.startsWith(SHARED);
        Newcomers fixed = where.fixedFor(config);
        int count = NodeLayout.sharedNodes(
                layout,
                resumes ? Integer.valueOf(unfinished.substring(SHARED.length())) : nodes,
                config.topology(),
                fixed.hosts());
        return new LayoutChange(epochs, watch, count / config.topology().replicas(), fixed);
    }

    String command() {
        return sets == 0
                ? COMMAND + "separate"
                : SHARED + sets * epochs.topology().replicas();
    }

    void run() {
        for (List<Integer> left = misplaced(); !left.isEmpty(); left = misplaced()) {
            requireOneToSpare();
            // If some are down, as after an interruption, it is their turn.
            move(Collections.min(left, Comparator.comparing(this::areReady)));
        }
        epochs.finish(epochs.finished());
    }

    private List<Integer> misplaced() {
        return new NodeSets(epochs.topology()).misplaced(sets);
    }

    private void requireOneToSpare() {
        Topology topology = epochs.topology();
        if (topology.majority() == topology.replicas()) {
            throw new ClusterException("nothing was changed. A group of " + topology.replicas()
                    + " cannot do without a replica while that moves."
                    + GrowthLimit.stepsToANewCluster(epochs.config(), "--" + command()));
        }
    }

    private void move(int replica) {
        ClusterConfig config = epochs.config();
        List<Member> moving = replicas(replica);
        List<Member> staying = config.voters().stream()
                .filter(member -> !moving.contains(member))
                .toList();
        Topology next = NextEpoch.move(config.topology(), replica, sets);
        epochs.begin(next, where, config.changes().doing(command()), List.of(), () -> {
            epochs.awaitAll("the other replicas to be ready", staying, NodeStatus::isReady);
            stop(moving.stream().map(config::holderOf).distinct().toList());
            awaitLevel(staying);
        });
        epochs.carryOut();
    }

    private void stop(List<Member> nodes) {
        watch.progress()
                .accept("stopping " + Watch.some(nodes.stream().map(Member::id).toList()));
        watch.await("these nodes to stop", () -> {
            List<Member> running = epochs.admin().status(nodes).stream()
                    .filter(node -> !node.isDown())
                    .map(NodeStatus::member)
                    .toList();
            running.forEach(node -> AdminClient.succeeds(() -> epochs.admin().shutDown(node.node())));
            return running.stream().map(Member::id).toList();
        });
    }

    /** Until one of each group's replicas leads, and the others have all that it had then. */
    private void awaitLevel(List<Member> staying) {
        Topology topology = epochs.topology();
        Map<Integer, Long> heights = new HashMap<>();
        epochs.awaitAll("the other replicas to go on without them", staying, replica -> {
            int group = topology.groupOf(replica.member().node());
            if (replica.isLeader() && replica.isReady()) {
                heights.putIfAbsent(group, replica.height());
            }
            return replica.isReady() && replica.height() >= heights.getOrDefault(group, Long.MAX_VALUE);
        });
    }

    private boolean areReady(int replica) {
        return epochs.admin().status(replicas(replica)).stream().allMatch(NodeStatus::isReady);
    }

    private List<Member> replicas(int replica) {
        Topology topology = epochs.topology();
        return topology.groupNumbers().stream()
                .map(group -> epochs.config().member(topology.node(group, replica)))
                .toList();
    }
}
