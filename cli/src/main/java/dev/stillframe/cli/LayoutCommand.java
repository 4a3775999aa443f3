package dev.stillframe.cli;

import static java.util.stream.Collectors.joining;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.NodeLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "layout",
        description = "Moves the replicas to shared nodes, or to a node each, while the cluster runs.",
        footer = {
            "It stops the nodes of one replica of every group, and waits for their successors, until all have moved.",
            GrowthOptions.AGAIN + " To undo it, give the old layout.",
            NewcomerOptions.NEEDS
        })
final class LayoutCommand implements Runnable {
    @Parameters(paramLabel = "LAYOUT", description = "shared or separate.")
    NodeLayout layout = NodeLayout.SHARED;

    @Option(names = "--nodes", paramLabel = "N", description = LayoutOptions.NODES)
    @Nullable
    Integer nodes;

    @Mixin
    NewcomerOptions newcomers = new NewcomerOptions();

    @Mixin
    SameHostOption sameHost = new SameHostOption();

    @Mixin
    GrowthOptions options = new GrowthOptions();

    @Override
    public void run() {
        options.apply(growth -> {
            growth.changeLayout(layout, nodes, newcomers.where(sameHost));
            ClusterConfig config = growth.config();
            return config.processes().stream()
                    .map(node -> "\n  " + node.id() + " " + config.url(node))
                    .collect(joining(
                            "",
                            "The replicas have moved. Give clients, load balancers and monitors the nodes' addresses:",
                            ""));
        });
    }
}
