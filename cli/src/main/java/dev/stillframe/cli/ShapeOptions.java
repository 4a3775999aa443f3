package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.NodeLayout;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The shape and place of a cluster, for the commands that make one. */
final class ShapeOptions {
    static final Topology USUAL = new Topology(3, 3);

    @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's folder.")
    Path dir = Path.of("");

    @Option(names = "--groups", paramLabel = "G", description = "Replica groups. Default: 3.")
    @Nullable
    Integer groups;

    @Option(names = "--replicas", paramLabel = "R", description = "Replicas in each group. Default: 3.")
    @Nullable
    Integer replicas;

    @Option(
            names = "--readers",
            paramLabel = "N",
            description =
                    "Nodes that keep every group's rows, and serve reads. Followers take the role, and any more have no vote. Default: one for every 3 hosts, from 2 to 24.")
    @Nullable
    Integer readers;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first port. Each node takes one for HTTP, and then each takes one for links."
                    + " Default: 7000.")
    @Nullable
    Integer port;

    @Option(names = "--tls", description = "Use TLS and client keys even on loopback.")
    boolean tls;

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    ClusterPlan plan(List<String> hosts, List<String> readerHosts, List<String> names, Topology unlessGiven) {
        Topology topology = ClusterPlan.shape(
                Objects.requireNonNullElse(groups, unlessGiven.groupCount()),
                Objects.requireNonNullElse(replicas, unlessGiven.voting()));
        return layout.applyTo(new ClusterPlan(
                topology,
                Objects.requireNonNullElse(port, 7000),
                hosts,
                tls,
                Limits.DEFAULTS,
                new ClusterPlan.Readers(readers, readerHosts),
                names,
                0));
    }

    /** Refuses options that an existing cluster contradicts. */
    void requireMatch(ClusterConfig config) {
        requireMatch("--groups", groups, config.topology().groupNumbers().size());
        requireMatch("--readers", readers, config.topology().readers().size());
        requireMatch("--replicas", replicas, config.topology().replicas());
        requireMatch("--port", port, config.holderOf(config.member(0)).httpPort());
        int shared = config.topology().isLayoutShared()
                ? config.topology().sharedNodes().size()
                        - config.topology().spares().size()
                : 0;
        requireMatch("--nodes", layout.nodes, shared);
        if (layout.layout != null && (layout.layout == NodeLayout.SHARED) != (shared > 0)) {
            throw new ClusterException(
                    dir
                            + " holds a cluster with the other layout. Leave the option out to resume it. `stillframe layout` changes it");
        }
        if (tls && !config.tls()) {
            throw new ClusterException(dir + " holds a cluster that was made without --tls");
        }
    }

    private void requireMatch(String option, @Nullable Integer given, int actual) {
        if (given != null && given != actual) {
            throw new ClusterException(dir + " holds a cluster with " + option + " " + actual + ", not " + given
                    + ". Leave the option out to resume it, or choose another folder");
        }
    }
}
