package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Puts nodes on hosts: equal loads, each group's replicas on different hosts and in different zones, and the preferred leaders spread evenly. */
final class Placement {
    private Placement() {}

    /** The place of each process that votes. */
    static Map<Integer, Place> of(Topology topology, List<Place> hosts) {
        if (topology.replicas() >= Spread.LEAST_ZONES && Spread.haveZones(hosts)) {
            return overZones(topology, hosts);
        }
        return topology.processes().stream()
                .filter(node -> !topology.isNonVoting(node))
                .collect(Collectors.toMap(node -> node, node -> hosts.get(hostOf(node, topology, hosts.size()))));
    }

    /** These hosts, with the zones in turn. */
    static List<Place> inTurn(List<Place> hosts) {
        Map<String, Integer> seen = new HashMap<>();
        Map<Integer, List<Place>> byRound = new TreeMap<>();
        hosts.forEach(host -> byRound.computeIfAbsent(seen.merge(zoneOf(host), 1, Integer::sum), _ -> new ArrayList<>())
                .add(host));
        return byRound.values().stream().flatMap(List::stream).toList();
    }

    /** A set's nodes take their places in the order of their replica numbers, so that its groups are still spread when they shrink. */
    private static Map<Integer, Place> overZones(Topology topology, List<Place> hosts) {
        Map<Integer, Place> places = new HashMap<>();
        var load = new Tally();
        var leads = new Tally();
        int most = Spread.mostInAZone(topology.replicas());
        for (List<Integer> set : new NodeSets(topology).sets()) {
            var siblings = new Tally();
            for (int replica : topology.nodesOf(set.getFirst())) {
                boolean leader = topology.replicaOf(replica) == topology.preferredLeader(set.getFirst());
                Place host = Collections.min(
                        hosts,
                        Comparator.comparing((Place each) -> siblings.inZone(each) >= most)
                                .thenComparing(siblings::onHost)
                                .thenComparing(siblings::inZone)
                                .thenComparing(load::onHost)
                                .thenComparing(each -> leader ? leads.onHost(each) : -leads.onHost(each))
                                .thenComparing(each -> leader ? leads.inZone(each) : 0));
                places.put(topology.holderOf(replica), host);
                siblings.add(host);
                load.add(host);
                if (leader) {
                    leads.add(host);
                }
            }
        }
        return places;
    }

    /** A host with no label shares its zone with no other. */
    private static String zoneOf(Place host) {
        return host.zone() == null ? "@" + host.host() : host.zone();
    }

    private static final class Tally {
        private final Map<String, Integer> byHost = new HashMap<>();
        private final Map<String, Integer> byZone = new HashMap<>();

        void add(Place place) {
            byHost.merge(place.host(), 1, Integer::sum);
            byZone.merge(zoneOf(place), 1, Integer::sum);
        }

        int onHost(Place place) {
            return byHost.getOrDefault(place.host(), 0);
        }

        int inZone(Place place) {
            return byZone.getOrDefault(zoneOf(place), 0);
        }
    }

    static int hostOf(int node, Topology topology, int hosts) {
        int replicas = topology.replicas();
        if (topology.isShared(node)) {
            int index = topology.seats().get(node).index();
            return inRun(index / replicas, index % replicas, replicas, hosts, true);
        }
        if (hosts >= topology.seats().stream().filter(Seat::hasGroup).count()) {
            return node;
        }
        int group = topology.groupOf(node);
        return inRun(group, topology.replicaOf(node) - group % replicas, replicas, hosts, false);
    }

    /**
     * Each group, or set of shared nodes, takes the next run of hosts round a ring. Runs start only at multiples of the stride, so
     * each time that the starts repeat, the preferred leader moves further into its run. A shared one takes every second place first,
     * since the node after it reproduces its blocks, and is as busy.
     */
    private static int inRun(int run, int stepsAfterLeader, int replicas, int hosts, boolean shared) {
        int stride = BigInteger.valueOf(replicas).gcd(BigInteger.valueOf(hosts)).intValue();
        int lap = run / (hosts / stride) % stride;
        int leaderPlace = !shared ? lap : 2 * lap < stride ? 2 * lap : (2 * lap - stride) | 1;
        return (run * replicas + Math.floorMod(stepsAfterLeader + leaderPlace, replicas)) % hosts;
    }
}
