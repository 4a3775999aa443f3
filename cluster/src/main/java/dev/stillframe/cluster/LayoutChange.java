package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a running cluster to another layout, one replica of every group at a time. Each step has three parts:
 *
 * <ol>
 *   <li>The {@link LeavingNodes} stop.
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
            move(nextOf(left));
        }
        epochs.finish(epochs.finished());
    }

    private int nextOf(List<Integer> left) {
        // If some are down, as after an interruption, it is their turn.
        List<Integer> inTurn = Stream.concat(left.stream().filter(replica -> !areReady(replica)), left.stream())
                .distinct()
                .toList();
        Optional<Integer> safe = ChangePlan.of(epochs.config(), where).firstToMove(inTurn, sets);
        if (safe.isEmpty() && !where.allowSameHost()) {
            throw HostSpread.refusal(
                    "on these hosts, some round would give one host more of a group's replicas than any has now",
                    Newcomers.MORE_HOSTS + ", or `restore` a final backup with --layout");
        }
        return safe.orElse(inTurn.getFirst());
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
        epochs.begin(
                NextEpoch.move(epochs.topology(), replica, sets),
                where,
                epochs.config().changes().doing(command()));
        epochs.carryOut();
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
