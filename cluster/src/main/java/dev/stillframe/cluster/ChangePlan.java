package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Looks through all the epochs of a change before its next one, so that it is not refused half way by the rule of {@link HostSpread}. */
record ChangePlan(HostSpread start, List<Address> hosts) {
    static ChangePlan of(ClusterConfig config, Newcomers where) {
        return new ChangePlan(HostSpread.of(config.roster()), where.addresses(config));
    }

    void requireSafeResize(int replicas) {
        String advice = replicas > start.topology().replicas()
                ? Newcomers.MORE_HOSTS
                : "First move one of those nodes to another host with `stillframe replace`";
        HostSpread last = start;
        while (!NextEpoch.hasSize(last.topology(), replicas)) {
            HostSpread next = last.after(NextEpoch.resize(last.topology(), replicas), hosts);
            next.requireNoHarmSince(last, advice);
            last = next;
        }
        last.requireNoHarmSince(start, advice);
    }

    /** The first of these replica numbers that can move to a layout with so many sets, in such a way that all the others can follow. */
    Optional<Integer> firstToMove(List<Integer> replicas, int sets) {
        return firstToMove(start, replicas, sets, new HashSet<>());
    }

    /** {@code tried} has the replica numbers that were left at each point of the search so far. */
    private Optional<Integer> firstToMove(HostSpread from, List<Integer> replicas, int sets, Set<List<Integer>> tried) {
        for (int replica : replicas) {
            HostSpread next = from.after(NextEpoch.move(from.topology(), replica, sets), hosts);
            List<Integer> left = new NodeSets(next.topology()).misplaced(sets);
            if (next.harmSince(from).isEmpty()
                    && (left.isEmpty()
                            || (tried.add(left)
                                    && firstToMove(next, left, sets, tried).isPresent()))) {
                return Optional.of(replica);
            }
        }
        return Optional.empty();
    }
}
