package dev.stillframe.core.base.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the hosts of a running cluster's new nodes. It takes the best, whether or not that keeps the rules of {@link Spread}. */
public final class HostChoice {
    private final Spread before;
    private final Topology topology;
    private final Map<Integer, Place> places;

    private HostChoice(Spread before, Topology next) {
        this.before = before;
        this.topology = next;
        this.places = new HashMap<>(before.places());
        places.keySet().retainAll(before.topology().processes());
        places.keySet().retainAll(next.processes());
    }

    /** Puts each new process of the next epoch on one of these hosts. */
    public static Spread after(Spread before, Topology next, List<Place> hosts) {
        return new HostChoice(before, next).fill(hosts);
    }

    private Spread fill(List<Place> hosts) {
        boolean zoned = Spread.haveZones(
                Stream.concat(hosts.stream(), before.places().values().stream()).toList());
        for (int node : topology.processes()) {
            if (!places.containsKey(node)) {
                places.put(node, Collections.min(hosts, preferenceOf(node, zoned)));
            }
        }
        return new Spread(topology, places);
    }

    /**
     * First the hosts that keep the rules, then those with the fewest of a node's siblings, and then of all nodes. While the layout
     * changes, nodes of the old one count as load only after those, since they are about to leave.
     */
    private Comparator<Place> preferenceOf(int node, boolean zoned) {
        List<Integer> groups = topology.groupsOn(node);
        Map<Integer, Integer> hostRoom = groups.stream()
                .collect(Collectors.toMap(group -> group, group -> before.mostTogether(group, Place::hostKey)));
        Map<Integer, Integer> zoneRoom =
                groups.stream().collect(Collectors.toMap(group -> group, _ -> Spread.mostInAZone(topology.replicas())));
        Function<Place, @Nullable String> zone = zoned ? Place::zone : _ -> null;
        Predicate<Integer> isSibling = other -> topology.groupsOn(other).equals(groups);
        NodeSets sets = new NodeSets(topology);
        return excess(zone, zoneRoom)
                .thenComparing(excess(Place::hostKey, hostRoom))
                .thenComparing(fewest(zone, other -> topology.isReader(node) && topology.isReader(other)))
                .thenComparing(fewest(Place::hostKey, isSibling))
                .thenComparing(fewest(zone, isSibling))
                .thenComparing(fewest(Place::hostKey, other -> sets.areOfOneLayout(node, other)))
                .thenComparing(
                        fewest(Place::hostKey, other -> !Collections.disjoint(topology.groupsOn(other), groups)));
    }

    /** By how many one more replica would pass the room that each group has in a place, at worst. */
    private Comparator<Place> excess(Function<Place, @Nullable String> domain, Map<Integer, Integer> room) {
        return Comparator.comparingLong(host -> room.entrySet().stream()
                .mapToLong(group -> topology.nodesOf(group.getKey()).stream()
                                .filter(replica -> isIn(replica, host, domain))
                                .count()
                        + 1
                        - group.getValue())
                .reduce(0, Math::max));
    }

    private Comparator<Place> fewest(Function<Place, @Nullable String> domain, Predicate<Integer> counted) {
        return Comparator.comparingLong(host -> places.keySet().stream()
                .filter(node -> isIn(node, host, domain) && counted.test(node))
                .count());
    }

    private boolean isIn(int node, Place host, Function<Place, @Nullable String> domain) {
        Place place = places.get(topology.holderOf(node));
        String name = domain.apply(host);
        return place != null && name != null && name.equals(domain.apply(place));
    }
}
