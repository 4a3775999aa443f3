package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.Balance;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.ShardLoad;
import dev.stillframe.cluster.ShardMover;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "balance", description = "Shows each shard's load, and plans or makes moves that even out the groups.")
final class BalanceCommand implements Runnable {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--apply", description = "Make the moves, one at a time. If this is interrupted, run it again.")
    boolean apply;

    @Option(
            names = "--empty",
            paramLabel = "GROUP",
            description = "Leave no shard in this group, so that it can be removed.")
    List<String> emptied = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "N", description = "For how long to measure the load. Default: 3.")
    int seconds = 3;

    @Override
    public void run() {
        ClusterFolder folder = cluster.current();
        ClusterConfig config = folder.config();
        List<Integer> groups = new ArrayList<>(config.topology().groupNumbers());
        groups.removeAll(emptied.stream().map(config::group).toList());
        if (groups.isEmpty() || seconds < 1) {
            throw new ClusterException(
                    groups.isEmpty() ? "one group must keep the shards" : "--seconds must be at least 1");
        }
        try (var admin = new AdminClient(folder)) {
            List<NodeStatus> nodes = admin.status();
            List<ShardLoad> shards = ShardLoad.measure(config, admin, nodes, Duration.ofSeconds(seconds))
                    .requireAll();
            List<Balance.Step> plan = Balance.plan(shards, groups);
            System.out.println(ShardTable.of(shards) + "\n");
            for (Balance.Step step : plan) {
                System.out.println("stillframe move " + step.shard() + " " + Topology.groupName(step.to()));
                if (apply) {
                    new ShardMover(config, admin, System.err::println).move(step.shard(), step.to());
                }
            }
            System.out.println(
                    plan.isEmpty()
                            ? "No move would even out the groups any further."
                            : apply ? "Done." : "To make these moves, add --apply.");
        }
    }
}
