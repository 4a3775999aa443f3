package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.HostChoice;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Spread;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Looks through all the epochs of a change before its next one, so that it is not refused half way by the rule of {@link Spread}. */
record ChangePlan(Spread start, List<Place> hosts, Sharing allowed) {
    static ChangePlan of(ClusterConfig config, Newcomers where) {
        return new ChangePlan(config.roster().spread(), where.addresses(config), where.allowed());
    }

    static void requireNoHarm(Spread before, Spread after, Sharing allowed, String advice) {
        after.harmSince(before, allowed).ifPresent(harm -> {
            throw new ClusterException(harm.refusal(advice));
        });
    }

    void requireSafeResize(int replicas) {
        String advice = replicas > start.topology().replicas()
                ? Newcomers.MORE_HOSTS
                : "First move one of those nodes to another host with `stillframe replace`";
        Spread last = start;
        while (!NextEpoch.hasSize(last.topology(), replicas)) {
            Spread next = HostChoice.after(last, NextEpoch.resize(last.topology(), replicas), hosts);
            requireNoHarm(last, next, allowed, advice);
            last = next;
        }
        requireNoHarm(start, last, allowed, advice);
    }

    /** As {@link #firstToMove}. It prefers an order that needs less than the operator has allowed. */
    int requireFirstToMove(List<Integer> replicas, int sets) {
        for (Sharing needed : Sharing.values()) {
            Optional<Integer> first = new ChangePlan(start, hosts, needed).firstToMove(replicas, sets);
            if (first.isPresent() && needed.compareTo(allowed) <= 0) {
                return first.get();
            } else if (first.isPresent()) {
                String harm = needed == Sharing.HOST
                        ? "one host more of a group's replicas than any has now"
                        : "one zone half of a group's votes, or all readers";
                throw new ClusterException(new Spread.Harm("on these hosts, some round would give " + harm, needed)
                        .refusal(Newcomers.MORE_HOSTS + ", or `restore` a final backup with --layout"));
            }
        }
        throw new IllegalStateException("no replica can move, though every risk is accepted");
    }

    /** The first of these replica numbers that can move to a layout with so many sets, in such a way that all the others can follow. */
    Optional<Integer> firstToMove(List<Integer> replicas, int sets) {
        return firstToMove(start, replicas, sets, new HashSet<>());
    }

    /** {@code tried} has the replica numbers that were left at each point of the search so far. */
    private Optional<Integer> firstToMove(Spread from, List<Integer> replicas, int sets, Set<List<Integer>> tried) {
        for (int replica : replicas) {
            Spread next = HostChoice.after(from, NextEpoch.move(from.topology(), replica, sets), hosts);
            List<Integer> left = new NodeSets(next.topology()).misplaced(sets);
            if (next.harmSince(from, allowed).isEmpty()
                    && (left.isEmpty()
                            || (tried.add(left)
                                    && firstToMove(next, left, sets, tried).isPresent()))) {
                return Optional.of(replica);
            }
        }
        return Optional.empty();
    }
}
