package dev.stillframe.bench.fault;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.Replacement;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does one fault to one node, and undoes it. */
public final class Striker {
    private final AdminClient admin;
    private final ClusterConfig config;
    private final @Nullable LocalCluster processes;
    private final Set<Integer> nodes;
    private final Injections injections;
    private final Map<Integer, PacketLoss> losses = new ConcurrentHashMap<>();

    /**
     * Strikes only {@code nodes}, since other hosts see to the rest.
     *
     * @param processes those that this program started, without which it can only do what goes over HTTP
     */
    public Striker(AdminClient admin, ClusterConfig config, @Nullable LocalCluster processes, Set<Integer> nodes) {
        this.admin = admin;
        this.config = config;
        this.processes = processes;
        this.nodes = nodes;
        this.injections = new Injections(admin);
    }

    public static Striker ofAll(AdminClient admin, ClusterConfig config, @Nullable LocalCluster processes) {
        return new Striker(
                admin,
                config,
                processes,
                config.processes().stream().map(Member::node).collect(Collectors.toSet()));
    }

    public boolean canApply(Fault fault) {
        return processes != null
                || Set.of(Fault.Kind.LAG, Fault.Kind.PARTITION, Fault.Kind.LATE, Fault.Kind.DEPLOY)
                        .contains(fault.kind());
    }

    AdminClient admin() {
        return admin;
    }

    ClusterConfig config() {
        return config;
    }

    LocalCluster processes() {
        return Objects.requireNonNull(processes);
    }

    Set<Integer> nodes() {
        return nodes;
    }

    Injections injections() {
        return injections;
    }

    void strike(int number, Fault fault, int node, List<Integer> victims) {
        switch (fault.kind()) {
            case KILL, WIPE, REPLACE -> processes().kill(node);
            case STOP -> processes().stop(node);
            case PAUSE, OUTAGE -> processes().freeze(node);
            case LAG -> {
                List<String> others = peersOf(node, fault, List.of(node));
                injections.add(
                        node,
                        number,
                        Faults.delay(others.stream().collect(Collectors.toMap(id -> id, _ -> fault.lagMs()))));
            }
            case PARTITION -> injections.add(node, number, Faults.dropping(peersOf(node, fault, victims)));
            case LOSSY -> {
                Set<Integer> ports =
                        config.processes().stream().map(Member::linkPort).collect(Collectors.toSet());
                losses.put(
                        node,
                        new PacketLoss(
                                processes().pid(node), config.member(node).linkPort(), ports, fault.percent()));
            }
            case LATE, DEPLOY, ROLL -> throw new IllegalArgumentException(fault.what() + " picks no victims");
        }
    }

    void heal(int number, Fault fault, int node) {
        switch (fault.kind()) {
            case KILL, STOP -> processes().start(node);
            case OUTAGE -> {
                processes().kill(node);
                processes().start(node);
            }
            case WIPE -> {
                empty(processes().folder().node(node).data());
                processes().start(node);
            }
            case REPLACE -> {
                replace(processes().folder().path(), config.member(node));
                processes().start(node);
            }
            case PAUSE -> processes().resume(node);
            case LAG, PARTITION -> injections.remove(node, number);
            case LOSSY -> Objects.requireNonNull(losses.remove(node)).close();
            case LATE, DEPLOY, ROLL -> throw new IllegalArgumentException(fault.what() + " picks no victims");
        }
    }

    private static void empty(Path data) {
        try (Stream<Path> files = Files.list(data)) {
            files.toList().forEach(ClusterFolder::delete);
        } catch (IOException e) {
            throw ClusterException.of("cannot empty " + data, e);
        }
    }

    /** The successor has new keys and no data, at the old address. Each call rewrites the cluster file, so they queue. */
    private static synchronized void replace(Path cluster, Member lost) {
        new Replacement(lost.id(), lost.host(), null, false).apply(ClusterFolder.open(cluster));
    }

    /** Those whose traffic a fault acts on: the other nodes of its groups, or all for a reader. */
    private List<String> peersOf(int node, Fault fault, List<Integer> left) {
        Topology topology = config.topology();
        boolean all = !fault.who().takesGroup() || topology.isNonVoting(node);
        return config.processes().stream()
                .filter(member ->
                        all || !Collections.disjoint(topology.groupsOn(node), topology.groupsOn(member.node())))
                .filter(member -> !left.contains(member.node()))
                .map(Member::id)
                .toList();
    }
}
