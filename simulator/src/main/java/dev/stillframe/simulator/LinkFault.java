package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What goes wrong with the batches that some nodes send to others.
 *
 * @param bothWays whether it also applies from {@code to} to {@code from}
 * @param loss the share of batches that are lost
 * @param repeats the share that arrive twice
 * @param lagMicros added to the time of every batch
 * @param jitterMicros the most that is added at random, which lets batches pass each other
 */
public record LinkFault(
        Set<Integer> from,
        Set<Integer> to,
        boolean bothWays,
        double loss,
        double repeats,
        long lagMicros,
        long jitterMicros) {

    public static LinkFault cut(Set<Integer> side, Set<Integer> otherSide) {
        return new LinkFault(side, otherSide, true, 1, 0, 0, 0);
    }

    public static LinkFault cutOneWay(Set<Integer> from, Set<Integer> to) {
        return new LinkFault(from, to, false, 1, 0, 0, 0);
    }

    public static LinkFault lag(Set<Integer> from, Set<Integer> to, long micros) {
        return new LinkFault(from, to, false, 0, 0, micros, 0);
    }

    /** Links join processes, so a fault of a held replica's is one of its whole node's, and of nothing inside that. */
    LinkFault amongProcesses(Topology topology) {
        Set<Integer> senders = from.stream().map(topology::holderOf).collect(Collectors.toSet());
        Set<Integer> receivers = to.stream()
                .filter(node -> from.contains(node) || !senders.contains(topology.holderOf(node)))
                .map(topology::holderOf)
                .collect(Collectors.toSet());
        return new LinkFault(senders, receivers, bothWays, loss, repeats, lagMicros, jitterMicros);
    }

    boolean appliesTo(int sender, int receiver) {
        return (from.contains(sender) && to.contains(receiver))
                || (bothWays && from.contains(receiver) && to.contains(sender));
    }
}
