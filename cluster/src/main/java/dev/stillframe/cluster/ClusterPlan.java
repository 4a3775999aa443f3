package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that does not exist yet.
 *
 * @param topology its groups and replicas
 * @param firstPort the voters' HTTP ports count up from here, then their link ports, then two for each other node
 * @param hosts names or addresses, each optionally followed by {@code @zone}
 * @param tls whether to use TLS and client keys even if every host is loopback
 * @param names what every node's certificate names beside its own host
 * @param sharedNodes how many nodes hold all the replicas, or 0 if each is a node of its own
 */
public record ClusterPlan(
        Topology topology,
        int firstPort,
        List<String> hosts,
        boolean tls,
        Limits limits,
        Readers readers,
        List<String> names,
        int sharedNodes) {
    private static final int MOST_READERS = 1_000;

    /**
     * Which nodes are readers.
     *
     * @param count null for the usual number, or for one on each of the hosts
     * @param hosts where they run, with no vote. If there are none, followers take the role for as long as they last
     */
    public record Readers(@Nullable Integer count, List<String> hosts) {
        public static final Readers USUAL = new Readers(null, List.of());
    }

    public ClusterPlan {
        within("groups", topology.groupBound(), 1, Topology.MOST_GROUPS);
        within("replicas", topology.replicas(), 1, Topology.MOST_REPLICAS);
        within("the number of hosts", hosts.size(), 1, 65_536);
        if (readers.count() != null) {
            within("readers", readers.count(), readers.hosts().isEmpty() ? 0 : 1, MOST_READERS);
        }
        NodeLayout.requireFits(sharedNodes, topology);
        int ports = 2 * withPorts(whole(topology, sharedNodes, hosts, readers)).size();
        within("the first of " + ports + " ports", firstPort, 1, 65_536 - ports);
        for (String host :
                Stream.concat(hosts.stream(), readers.hosts().stream()).toList()) {
            tls |= !Member.isLoopback(Address.parse(host).host());
        }
        names.forEach(Authority::requireName);
        tls |= !names.isEmpty();
    }

    public ClusterPlan(Topology topology, int firstPort, List<String> hosts, boolean tls, Limits limits) {
        this(topology, firstPort, hosts, tls, limits, Readers.USUAL, List.of(), 0);
    }

    /** A keyless cluster on this machine, with the usual readers and limits. */
    public static ClusterPlan loopback(int groups, int replicas, int firstPort) {
        return new ClusterPlan(shape(groups, replicas), firstPort, List.of("127.0.0.1"), false, Limits.DEFAULTS);
    }

    /** Checks the numbers before anything is sized by them. */
    public static Topology shape(int groups, int replicas) {
        within("groups", groups, 1, Topology.MOST_GROUPS);
        within("replicas", replicas, 1, Topology.MOST_REPLICAS);
        return new Topology(groups, replicas);
    }

    public ClusterPlan withTls() {
        return new ClusterPlan(topology, firstPort, hosts, true, limits, readers, names, sharedNodes);
    }

    public ClusterPlan withLimits(Limits changed) {
        return new ClusterPlan(topology, firstPort, hosts, tls, changed, readers, names, sharedNodes);
    }

    public ClusterPlan withFirstPort(int changed) {
        return new ClusterPlan(topology, changed, hosts, tls, limits, readers, names, sharedNodes);
    }

    ClusterPlan withTopology(Topology changed) {
        return new ClusterPlan(changed, firstPort, hosts, tls, limits, readers, names, sharedNodes);
    }

    public ClusterPlan withReaders(@Nullable Integer count) {
        return new ClusterPlan(
                topology, firstPort, hosts, tls, limits, new Readers(count, readers.hosts()), names, sharedNodes);
    }

    public ClusterPlan withReaderHosts(List<String> apart) {
        return new ClusterPlan(
                topology, firstPort, hosts, tls, limits, new Readers(readers.count(), apart), names, sharedNodes);
    }

    public ClusterPlan withSharedNodes(int count) {
        return new ClusterPlan(topology, firstPort, hosts, tls, limits, readers, names, count);
    }

    /** How many it takes, from the first. */
    public int ports() {
        return 2 * withPorts(whole()).size();
    }

    /** With its shared nodes and readers. */
    Topology whole() {
        return whole(topology, sharedNodes, hosts, readers);
    }

    /** Writes the cluster into a new or empty folder. */
    public ClusterFolder create(Path path) {
        return NewCluster.write(this, path, false, null);
    }

    /** Where its nodes will run. */
    public Spread spread() {
        Topology whole = whole();
        Map<Integer, Place> places = new HashMap<>(Placement.of(topology.onSharedNodes(sharedNodes), placesOf(hosts)));
        List<Place> apart = Placement.inTurn(placesOf(readers.hosts().isEmpty() ? hosts.reversed() : readers.hosts()));
        List<Integer> nonVoting =
                whole.processes().stream().filter(whole::isNonVoting).toList();
        for (int index = 0; index < nonVoting.size(); index++) {
            places.put(nonVoting.get(index), apart.get(index % apart.size()));
        }
        return new Spread(whole, places);
    }

    /** Refuses hosts on which the nodes cannot keep the rule for zones. */
    public void requireSpreadOverZones() {
        List<String> breaches = spread().breaches();
        if (!breaches.isEmpty()) {
            throw new ClusterException(new Spread.Harm("on these hosts, " + breaches.getFirst(), Sharing.ZONE)
                    .refusal("Name hosts in more zones, with an odd number of replicas and two readers or more"));
        }
    }

    /** Its nodes, each with the public key of one of these. */
    Roster roster(List<byte[]> signingKeys) {
        Topology whole = whole();
        Map<Integer, Place> places = spread().places();
        List<Integer> nodes = withPorts(whole);
        int voters = (int) whole.processes().stream()
                .filter(node -> !whole.isNonVoting(node))
                .count();
        var members = new Member[whole.nodes()];
        for (int place = 0; place < nodes.size(); place++) {
            int node = nodes.get(place);
            boolean voter = place < voters;
            Place address = places.getOrDefault(node, Address.parse(hosts.getFirst()));
            members[node] = new Member(
                    node,
                    whole.nodeName(node),
                    address.host(),
                    firstPort + (voter ? place : 2 * place),
                    firstPort + (voter ? voters + place : 2 * place + 1),
                    address.zone(),
                    Keys.publicKeyOf(signingKeys.get(node)),
                    List.of());
            whole.heldBy(node).forEach(seat -> members[seat] = members[node].holding(seat, whole.nodeName(seat)));
        }
        return new Roster(whole, List.of(members));
    }

    /** The seats of groups that were removed before a backup come last, so that they move no node's ports. */
    private static List<Integer> withPorts(Topology whole) {
        Stream<Integer> all = IntStream.range(0, whole.nodes())
                .filter(node -> !whole.isHeld(node))
                .boxed();
        return Stream.concat(whole.processes().stream(), all).distinct().toList();
    }

    private static Topology whole(Topology shape, int sharedNodes, List<String> hosts, Readers readers) {
        Topology voters = shape.onSharedNodes(sharedNodes);
        Integer wanted = readers.count();
        if (!readers.hosts().isEmpty()) {
            return voters.withReadersApart(
                    wanted != null ? wanted : readers.hosts().size());
        }
        int count = wanted != null
                ? wanted
                : ReaderChoice.usualCount(
                        voters, Math.min(hosts.size(), voters.processes().size()));
        Topology followers =
                ReaderChoice.addFollowers(new Spread(voters, Placement.of(voters, placesOf(hosts))), count);
        return followers.withReadersApart(count - followers.readers().size());
    }

    private static List<Place> placesOf(List<String> hosts) {
        return hosts.stream().map(Address::parse).toList();
    }

    static void within(String what, int value, int min, int max) {
        if (value < min || value > max) {
            throw new ClusterException(what + " must be from " + min + " to " + max + ", not " + value);
        }
    }
}
