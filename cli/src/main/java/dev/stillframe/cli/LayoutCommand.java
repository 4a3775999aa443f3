package dev.stillframe.cli;

import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeLayout;
import java.util.List;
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
    GrowthOptions options = new GrowthOptions();

    @Override
    public void run() {
        options.apply(growth -> {
            growth.changeLayout(layout, nodes, newcomers.where());
            List<Member> shared = growth.config().topology().sharedNodes().stream()
                    .map(growth.config()::member)
                    .toList();
            return shared.isEmpty()
                    ? "Each replica is a node of its own."
                    : "The replicas are on " + GrowthOptions.names(shared) + ".";
        });
    }
}
