package dev.stillframe.core.base.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** How many readers a cluster has unless told otherwise, and which followers they are. */
public final class ReaderChoice {
    /** Each reader follows every change of every group, so few are cheaper. But one on a small host has only one lane. */
    private static final int HOSTS_FOR_EACH = 3;

    /** So that reads have somewhere to go while one is down. */
    private static final int LEAST = 2;

    private static final int MOST = 24;

    private ReaderChoice() {}

    public static int usualCount(Topology topology, int hosts) {
        int count = Math.clamp(Math.ceilDiv(hosts, HOSTS_FOR_EACH), LEAST, MOST);
        return Math.min(count, candidates(topology).size());
    }

    /**
     * Gives the role to this many more followers, or to all that are left. Each is on the host, then in the group, and
     * then of the replica number, that has the fewest readers so far. Hosts with the fewest leaders come first.
     */
    public static Topology addFollowers(Topology topology, int count, IntFunction<?> hostOf) {
        return addFollowers(topology, count, hostOf, _ -> (_, _) -> 0);
    }

    /** The same. With zones, each is first of all in the zone that has the fewest readers, and stays if the groups shrink to three. */
    public static Topology addFollowers(Spread spread, int count) {
        Topology topology = spread.topology();
        return !spread.hasZones()
                ? addFollowers(topology, count, spread::placeOf)
                : addFollowers(
                        topology,
                        count,
                        spread::placeOf,
                        readers -> fewest(readers, spread::zoneKeyOf)
                                .thenComparing(node -> topology.replicasOn(node).stream()
                                        .anyMatch(replica -> topology.replicaOf(replica) >= Spread.LEAST_ZONES)));
    }

    private static Topology addFollowers(
            Topology topology,
            int count,
            IntFunction<?> hostOf,
            Function<List<Integer>, Comparator<Integer>> foremost) {
        List<Integer> leaders = topology.groupNumbers().stream()
                .map(group -> topology.holderOf(topology.node(group, topology.preferredLeader(group))))
                .toList();
        List<Integer> readers = new ArrayList<>(topology.readers());
        List<Integer> left = new ArrayList<>(candidates(topology));
        for (int added = 0; added < count && !left.isEmpty(); added++) {
            Integer chosen = left.stream()
                    .min(foremost.apply(readers)
                            .thenComparing(fewest(readers, hostOf))
                            .thenComparing(fewest(readers, topology::groupsOn))
                            .thenComparing(fewest(leaders, hostOf))
                            .thenComparing(fewest(readers, topology::replicaOf)))
                    .orElseThrow();
            left.remove(chosen);
            readers.add(chosen);
        }
        return topology.withReaders(readers);
    }

    private static List<Integer> candidates(Topology topology) {
        return topology.processes().stream()
                .filter(node -> !topology.isReader(node) && !topology.isSpare(node))
                // The node that leads the first group of a set is left to lead them all.
                .filter(node -> topology.replicasOn(node).stream()
                        .limit(1)
                        .noneMatch(first ->
                                topology.replicaOf(first) == topology.preferredLeader(topology.groupOf(first))))
                .toList();
    }

    private static Comparator<Integer> fewest(List<Integer> among, IntFunction<?> trait) {
        Map<Object, Long> counts = among.stream().collect(Collectors.groupingBy(trait::apply, Collectors.counting()));
        return Comparator.comparingLong(node -> counts.getOrDefault(trait.apply(node), 0L));
    }
}
