package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ShardMover;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        description = "Moves a shard to another group, while it serves.",
        footer =
                "The move goes on if this is interrupted. To undo one that is still copying, name the shard's own group.")
final class MoveCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "SHARD", description = "Such as catalog-3, or a service that has no shards.")
    String shard = "";

    @Parameters(index = "1", paramLabel = "GROUP", description = "Such as g2.")
    String group = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        ClusterFolder folder = cluster.current();
        int to = folder.config().group(group);
        try (var admin = new AdminClient(folder)) {
            new ShardMover(folder.config(), admin, System.err::println).move(shard, to);
        }
        System.out.println(shard + " is in " + group);
    }
}
