package dev.stillframe.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.HalfReshardings;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.Replacement;
import dev.stillframe.cluster.RunningLimits;
import dev.stillframe.cluster.ShardLoad;
import dev.stillframe.cluster.StaleFile;
import dev.stillframe.cluster.UnfinishedRotations;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows groups, leaders, lag and placement, and explains what is stuck.")
final class StatusCommand implements Runnable {
    private static final Duration SAMPLE = Duration.ofMillis(500);

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Print all that each node reports, as JSON.")
    boolean json;

    @Override
    public void run() {
        ClusterFolder file = cluster.open();
        ClusterFolder folder = StaleFile.view(file);
        try (var admin = new AdminClient(folder)) {
            List<NodeStatus> nodes = KeyCheck.annotate(
                    folder, admin, admin.survey(folder.config().members()));
            if (nodes.stream().allMatch(node -> node.isDown() || node.isUnknown())) {
                nodes.forEach(NodeStatus::requireKnown);
                if (nodes.stream().anyMatch(NodeStatus::isUntrusted)) {
                    throw new ClusterException("nodes answer, but this folder's ca.pem vouches for none of them."
                            + " Check that it is this cluster's");
                }
            }
            var report = new StatusReport(admin.withWhatIsUnderWay(nodes), nodes);
            List<String> unfinished = Stream.of(
                            HalfReshardings.of(folder, nodes),
                            UnfinishedRotations.of(folder, nodes),
                            Replacement.unfinished(folder.config(), nodes))
                    .flatMap(List::stream)
                    .toList();
            if (json) {
                ObjectNode all = report.json();
                unfinished.forEach(all.withArrayProperty(StatusReport.UNFINISHED)::add);
                System.out.println(all.toPrettyString());
            } else {
                System.out.println(report.text());
                unfinished.forEach(System.out::println);
                if (folder.config().topology().epoch()
                        > file.config().topology().epoch()) {
                    System.out.println(
                            "This cluster.toml is out of date, so this shows the nodes that the cluster has now. `stillframe config --save` updates it.");
                }
                RunningLimits.differences(folder.config(), nodes).forEach(System.out::println);
            }
            if (!json && nodes.stream().noneMatch(NodeStatus::isUnknown)) {
                showShards(
                        folder.config().topology(),
                        ShardLoad.measure(folder.config(), admin, nodes, SAMPLE).shards());
            }
        }
    }

    private static void showShards(Topology topology, List<ShardLoad> shards) {
        List<ShardLoad> foremost = ShardTable.foremost(shards);
        if (!foremost.isEmpty()) {
            System.out.println("\nThe hottest and largest shards. `stillframe balance` lists all"
                    + (topology.groupNumbers().size() > 1 ? ", and plans moves that even out the groups.\n" : ".\n")
                    + ShardTable.of(foremost));
        }
    }
}
