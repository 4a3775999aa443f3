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
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Does one fault to one node, and undoes it.
 *
 * @param processes those that this program started, without which it can only cause lag and partitions
 * @param nodes those that it is to strike, where other hosts see to the rest
 */
public record Striker(
        AdminClient admin, ClusterConfig config, @Nullable LocalCluster processes, Set<Integer> nodes) {

    public static Striker ofAll(AdminClient admin, ClusterConfig config, @Nullable LocalCluster processes) {
        return new Striker(
                admin,
                config,
                processes,
                config.processes().stream().map(Member::node).collect(Collectors.toSet()));
    }

    public boolean canApply(Fault fault) {
        return processes != null || fault.kind() == Fault.Kind.LAG || fault.kind() == Fault.Kind.PARTITION;
    }

    void strike(Fault fault, int node, List<Integer> victims) {
        switch (fault.kind()) {
            case KILL, WIPE, REPLACE -> Objects.requireNonNull(processes).kill(node);
            case STOP -> Objects.requireNonNull(processes).stop(node);
            case PAUSE -> Objects.requireNonNull(processes).freeze(node);
            case LAG -> {
                List<String> others = peersOf(node, fault, List.of(node));
                admin.inject(
                        node, Faults.delay(others.stream().collect(Collectors.toMap(id -> id, _ -> fault.lagMs()))));
            }
            case PARTITION -> admin.inject(node, Faults.dropping(peersOf(node, fault, victims)));
        }
    }

    void heal(Fault fault, int node) {
        switch (fault.kind()) {
            case KILL, STOP -> Objects.requireNonNull(processes).start(node);
            case WIPE -> {
                empty(Objects.requireNonNull(processes).folder().node(node).data());
                processes.start(node);
            }
            case REPLACE -> {
                replace(Objects.requireNonNull(processes).folder().path(), config.member(node));
                processes.start(node);
            }
            case PAUSE -> Objects.requireNonNull(processes).resume(node);
            case LAG, PARTITION -> admin.inject(node, Faults.NONE);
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
        boolean all = fault.who().isAmongReaders() || topology.isApart(node);
        return config.processes().stream()
                .filter(member ->
                        all || !Collections.disjoint(topology.groupsOn(node), topology.groupsOn(member.node())))
                .filter(member -> !left.contains(member.node()))
                .map(Member::id)
                .toList();
    }
}
