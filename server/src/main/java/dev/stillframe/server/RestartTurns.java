package dev.stillframe.server;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One bad call can leave several nodes wanting to restart at once. A group's replicas, and the readers with no vote,
 * therefore take turns by the cluster clock, and one goes only if enough of the others are ready.
 */
final class RestartTurns {
    /** Longer than a planned stop, so that the next in line sees this node's absence. */
    static final long TURN_MICROS = 15_000_000;

    private static final long OPEN_MICROS = 3_000_000;

    private RestartTurns() {}

    static boolean mayGo(Topology topology, int self, long clockMicros, IntPredicate isReady) {
        List<Integer> held = topology.heldBy(self);
        if (!held.isEmpty()) {
            // A shared node has the same replica number in each of its groups, and so the same turn.
            return held.stream().allMatch(seat -> mayGo(topology, seat, clockMicros, isReady));
        }
        boolean votes = topology.isVoter(self);
        List<Integer> line = votes
                ? topology.nodesOf(topology.groupOf(self))
                : topology.readers().stream().filter(topology::isNonVoting).toList();
        int others = line.size() - 1;
        if (others <= 0) {
            return true;
        }
        long ready =
                line.stream().filter(node -> node != self && isReady.test(node)).count();
        int needed = votes ? Math.min(topology.majority(), others) : Math.ceilDiv(others, 2);
        return ready >= needed
                && clockMicros % TURN_MICROS < OPEN_MICROS
                && clockMicros / TURN_MICROS % line.size() == line.indexOf(self);
    }
}
