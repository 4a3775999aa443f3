package dev.stillframe.core.base.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Says where a spare may take a process's place, and plans the moves by which a cluster that breaks the rule for zones comes to keep it. */
public final class Mending {
    /** A spare in this place is to take over from a process. */
    public record Move(int process, Place to) {}

    private Mending() {}

    /** The next move, on one of these hosts. It is empty if no group is crowded, or no host would help. */
    public static Optional<Move> next(Spread now, List<Place> hosts) {
        List<Integer> leaving = now.crowdedGroups().stream()
                .map(group -> toLeave(now, group))
                .distinct()
                .toList();
        // Among equals, a host that is about to lose a node comes first.
        List<Place> inOrder = hosts.stream()
                .sorted(Comparator.comparing(
                        host -> leaving.stream().map(now::placeOf).noneMatch(host::equals)))
                .toList();
        return leaving.stream()
                .flatMap(process -> moveOf(now, process, inOrder).stream())
                .findFirst();
    }

    /** Why a spare may not take a process's place, if it may not. */
    public static Optional<String> whyNoHandover(Spread now, int process, int spare) {
        Topology next = NextEpoch.handOver(now.topology(), process, spare);
        return Optional.ofNullable(new Transition(now.topology(), next).whyUnsafe())
                .or(() -> now.under(next).harmSince(now, Sharing.NOTHING).map(Spread.Harm::what));
    }

    /** The processes whose place a spare may take. Those on its own host count only if the cluster has no other. */
    public static List<Integer> coveredBy(Spread now, int spare) {
        boolean oneHost = working(now).allMatch(process -> shareHost(now, process, spare));
        return working(now)
                .filter(process -> oneHost || !shareHost(now, process, spare))
                .filter(process -> whyNoHandover(now, process, spare).isEmpty())
                .toList();
    }

    /** Whether it shares a host with other nodes, and can stand in for none elsewhere. */
    public static boolean isLostWithAllItCovers(Spread now, int spare) {
        return working(now).anyMatch(process -> shareHost(now, process, spare))
                && !working(now).allMatch(process -> shareHost(now, process, spare))
                && coveredBy(now, spare).isEmpty();
    }

    private static Stream<Integer> working(Spread now) {
        return now.topology().processes().stream()
                .filter(process -> !now.topology().isSpare(process));
    }

    private static boolean shareHost(Spread now, int one, int other) {
        return now.placeOf(one).hostKey().equals(now.placeOf(other).hostKey());
    }

    /** The leader and the readers stay if they can. */
    private static int toLeave(Spread now, int group) {
        Topology topology = now.topology();
        return topology.holderOf(Collections.min(
                now.votersInOneZone(group).reversed(),
                Comparator.comparing(topology::isOnReader)
                        .thenComparing(replica -> topology.replicaOf(replica) == topology.preferredLeader(group))));
    }

    private static Optional<Move> moveOf(Spread now, int process, List<Place> hosts) {
        Topology topology = now.topology();
        int spare = topology.nodes();
        Spread after =
                HostChoice.after(now, NextEpoch.handOver(NextEpoch.addSpares(topology, 1), process, spare), hosts);
        Object zone = after.zoneKeyOf(spare);
        boolean fits = topology.groupsOn(process).stream()
                .allMatch(group -> topology.votersOf(group).stream()
                                .filter(voter -> after.zoneKeyOf(
                                                after.topology().holderOf(voter))
                                        .equals(zone))
                                .count()
                        <= Spread.mostInAZone(topology.voting()));
        return fits && after.harmSince(now, Sharing.NOTHING).isEmpty()
                ? Optional.of(new Move(process, after.placeOf(spare)))
                : Optional.empty();
    }
}
