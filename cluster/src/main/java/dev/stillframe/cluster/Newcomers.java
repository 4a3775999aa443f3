package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.HostChoice;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the nodes that a command adds will run.
 *
 * @param hosts each optionally followed by {@code @zone}. With none, the hosts that replicas run on now
 * @param firstPort each node takes the next two free ports from here, or from after the cluster's last
 * @param allowed the operator's consent to break the rules of {@link Spread}
 */
public record Newcomers(List<String> hosts, @Nullable Integer firstPort, Sharing allowed) {
    public static final Newcomers BESIDE_THE_REST = new Newcomers(List.of(), null);

    static final String MORE_HOSTS = "Name more hosts with --hosts";

    public Newcomers(List<String> hosts, @Nullable Integer firstPort) {
        this(hosts, firstPort, Sharing.NOTHING);
    }

    /** For a change that brings no node. */
    static Newcomers none(Sharing allowed) {
        return new Newcomers(List.of(), null, allowed);
    }

    /** Whether the operator has named neither hosts nor ports. */
    boolean areBesideTheRest() {
        return hosts.isEmpty() && firstPort == null;
    }

    /** Whether some new nodes are where these would be. With no host named, any will do. */
    boolean couldBe(List<Member> nodes) {
        List<String> named =
                hosts.stream().map(host -> Address.parse(host).host()).toList();
        return named.isEmpty()
                || (!nodes.isEmpty()
                        && nodes.stream().allMatch(node -> named.stream().anyMatch(node.host()::equalsIgnoreCase)));
    }

    /** The roster of the next topology, with a signing key for each new process. */
    Roster seat(ClusterConfig config, Topology next, Map<Integer, byte[]> signingKeys) {
        Spread spread = HostChoice.after(config.roster().spread(), next, addresses(config));
        var everyMember = new ArrayList<>(config.everyMember());
        var seated = new ArrayList<>(config.processes());
        int port = firstPort != null
                ? firstPort
                : seated.stream()
                                .flatMap(Newcomers::portsOf)
                                .max(Comparator.naturalOrder())
                                .orElseThrow()
                        + 1;
        var newcomers = new HashMap<Integer, Member>();
        for (int node : signingKeys.keySet().stream().sorted().toList()) {
            Place address = spread.placeOf(node);
            port = freePort(port, address, seated);
            boolean known = node < everyMember.size();
            var member = new Member(
                    node,
                    next.nodeName(node),
                    address.host(),
                    port,
                    port + 1,
                    address.zone(),
                    Keys.publicKeyOf(Objects.requireNonNull(signingKeys.get(node))),
                    known ? everyMember.get(node).publicKeys() : List.of());
            newcomers.put(node, member);
            seated.add(member);
            port += 2;
        }
        everyMember.replaceAll(member -> newcomers.getOrDefault(member.node(), member));
        for (int node = everyMember.size(); node < next.nodes(); node++) {
            int process = next.holderOf(node);
            Member holder = Objects.requireNonNullElseGet(newcomers.get(process), () -> everyMember.get(process));
            everyMember.add(process == node ? holder : holder.holding(node, next.nodeName(node)));
        }
        return config.roster().with(next, everyMember);
    }

    /** The same hosts, whatever nodes come and go. */
    Newcomers fixedFor(ClusterConfig config) {
        return on(addresses(config));
    }

    Newcomers on(List<Place> places) {
        return new Newcomers(places.stream().map(Place::toString).toList(), firstPort, allowed);
    }

    List<Place> addresses(ClusterConfig config) {
        List<Place> given = hosts.stream()
                .map(host -> Address.among(config.processes(), host))
                .toList();
        if (!config.tls() && !given.stream().map(Place::host).allMatch(Member::isLoopback)) {
            throw new ClusterException("this cluster has no TLS, so all of its nodes must be on loopback."
                    + " To move it to several hosts, use `stillframe backup` and `stillframe restore --hosts`");
        }
        return !given.isEmpty()
                ? given
                : config.voters().stream().map(Member::place).distinct().toList();
    }

    private static int freePort(int from, Place address, List<Member> seated) {
        List<Integer> taken = seated.stream()
                .filter(member -> member.host().equals(address.host()))
                .flatMap(Newcomers::portsOf)
                .toList();
        for (int port = from; ; port++) {
            ClusterPlan.within("a new node's port", port, 1, ClusterFile.MAX_PORT - 1);
            if (!taken.contains(port)
                    && !taken.contains(port + 1)
                    && (!Member.isLoopback(address.host()) || FreePorts.areFree(port, 2))) {
                return port;
            }
        }
    }

    private static Stream<Integer> portsOf(Member member) {
        return Stream.of(member.httpPort(), member.linkPort());
    }
}
