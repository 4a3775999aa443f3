package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A new cluster whose nodes the operator will start, and where they run. */
final class NewClusterOptions {
    @Mixin
    ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST[@ZONE]",
            defaultValue = "127.0.0.1",
            description = "Where the nodes run. A host may hold many. Default: loopback.")
    List<String> hosts = List.of();

    @Option(
            names = "--reader-hosts",
            split = ",",
            paramLabel = "HOST[@ZONE]",
            description = "Run the readers on these hosts, as nodes with no vote. One on each, unless --readers says.")
    List<String> readerHosts = new ArrayList<>();

    @Option(
            names = "--name",
            split = ",",
            paramLabel = "NAME",
            description = "A further name for every node's certificate, such as a load balancer's. Turns TLS on.")
    List<String> names = new ArrayList<>();

    @Mixin
    SameZoneOption sameZone = new SameZoneOption();

    void write(Topology unlessGiven, String doing, BiFunction<ClusterPlan, Path, ClusterFolder> writer) {
        ClusterPlan plan = shape.plan(hosts, readerHosts, names, unlessGiven);
        if (!sameZone.given) {
            plan.requireSpreadOverZones();
        }
        describe(
                plan,
                Progress.during(doing + " for " + plan.ports() / 2 + " nodes", () -> writer.apply(plan, shape.dir)));
    }

    private static void describe(ClusterPlan plan, ClusterFolder folder) {
        Topology topology = folder.config().topology();
        System.out.printf(
                "Made %d groups of %d in %s, on ports %d to %d, %s.%n",
                folder.config().topology().groupNumbers().size(),
                plan.topology().replicas(),
                folder.path(),
                plan.firstPort(),
                plan.firstPort()
                        + 2
                                * (int) folder.config().everyMember().stream()
                                        .filter(member -> !topology.isHeld(member.node()))
                                        .count()
                        - 1,
                plan.tls()
                        ? "with TLS and keys"
                        : "on loopback without TLS"
                                + (folder.config().needsKeys() ? ", and every call needs a key" : ""));
        List<Integer> shared = topology.sharedNodes();
        if (!shared.isEmpty()) {
            System.out.printf("Their replicas share %d nodes, node-0 to node-%d.%n", shared.size(), shared.size() - 1);
        }
        if (!folder.config().readers().isEmpty()) {
            System.out.println(folder.config().readers().stream()
                    .map(Member::id)
                    .collect(Collectors.joining(", ", "Readers: ", ".")));
        }
        Path anonymous = folder.path().resolve(ClusterFolder.ANONYMOUS_KEY);
        if (Files.exists(anonymous)) {
            System.out.println("To repeat an update that was first sent without a key, use " + anonymous + ".");
        }
        System.out.println("A node's host needs cluster.toml, and the node's folder beside it. Start it there with:");
        System.out.println("  stillframe node "
                + folder.node(folder.config().members().getFirst().node()).path());
    }
}
