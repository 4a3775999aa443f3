package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that does not exist yet.
 *
 * @param topology its groups and replicas
 * @param firstPort the replicas' HTTP ports count up from here, then their link ports, then two for each other node
 * @param hosts names or addresses, each optionally followed by {@code @site}
 * @param tls whether to use TLS and client keys even if every host is loopback
 * @param names what every node's certificate names beside its own host
 */
public record ClusterPlan(
        Topology topology,
        int firstPort,
        List<String> hosts,
        boolean tls,
        Limits limits,
        Readers readers,
        List<String> names) {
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
        int ports = 2 * withReaders(topology, hosts, readers).nodes();
        within("the first of " + ports + " ports", firstPort, 1, 65_536 - ports);
        for (String host :
                Stream.concat(hosts.stream(), readers.hosts().stream()).toList()) {
            tls |= !Member.isLoopback(Address.parse(host).host());
        }
        names.forEach(Authority::requireName);
        tls |= !names.isEmpty();
    }

    public ClusterPlan(Topology topology, int firstPort, List<String> hosts, boolean tls, Limits limits) {
        this(topology, firstPort, hosts, tls, limits, Readers.USUAL, List.of());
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
        return new ClusterPlan(topology, firstPort, hosts, true, limits, readers, names);
    }

    public ClusterPlan withLimits(Limits changed) {
        return new ClusterPlan(topology, firstPort, hosts, tls, changed, readers, names);
    }

    public ClusterPlan withFirstPort(int changed) {
        return new ClusterPlan(topology, changed, hosts, tls, limits, readers, names);
    }

    ClusterPlan withTopology(Topology changed) {
        return new ClusterPlan(changed, firstPort, hosts, tls, limits, readers, names);
    }

    public ClusterPlan withReaders(@Nullable Integer count) {
        return new ClusterPlan(topology, firstPort, hosts, tls, limits, new Readers(count, readers.hosts()), names);
    }

    public ClusterPlan withReaderHosts(List<String> apart) {
        return new ClusterPlan(topology, firstPort, hosts, tls, limits, new Readers(readers.count(), apart), names);
    }

    /** How many it takes, from the first. */
    public int ports() {
        return 2 * withReaders(topology, hosts, readers).nodes();
    }

    /** Writes the cluster into a new or empty folder. */
    public ClusterFolder create(Path path) {
        return NewCluster.write(this, path, null);
    }

    /** Its nodes, each with the public key of one of these. */
    Roster roster(List<byte[]> signingKeys) {
        Topology whole = withReaders(topology, hosts, readers);
        List<String> apart = readers.hosts().isEmpty() ? hosts.reversed() : readers.hosts();
        int voters = topology.nodes();
        var members = new ArrayList<Member>();
        for (int node = 0; node < whole.nodes(); node++) {
            boolean voter = node < voters;
            Address address =
                    Address.parse(voter ? hostOf(node, topology, hosts) : apart.get((node - voters) % apart.size()));
            members.add(new Member(
                    node,
                    whole.nodeName(node),
                    address.host(),
                    firstPort + (voter ? node : 2 * node),
                    firstPort + (voter ? voters + node : 2 * node + 1),
                    address.site(),
                    Keys.publicKeyOf(signingKeys.get(node)),
                    List.of()));
        }
        return new Roster(whole, List.copyOf(members));
    }

    private static Topology withReaders(Topology voters, List<String> hosts, Readers readers) {
        Integer wanted = readers.count();
        if (!readers.hosts().isEmpty()) {
            return voters.withReadersApart(
                    wanted != null ? wanted : readers.hosts().size());
        }
        int count = wanted != null ? wanted : ReaderChoice.usualCount(voters, Math.min(hosts.size(), voters.nodes()));
        Topology followers = ReaderChoice.addFollowers(voters, count, node -> hostOf(node, voters, hosts));
        return followers.withReadersApart(count - followers.readers().size());
    }

    private static String hostOf(int node, Topology topology, List<String> hosts) {
        return hosts.get(Placement.hostOf(node, topology, hosts.size()));
    }

    static void within(String what, int value, int min, int max) {
        if (value < min || value > max) {
            throw new ClusterException(what + " must be from " + min + " to " + max + ", not " + value);
        }
    }
}
