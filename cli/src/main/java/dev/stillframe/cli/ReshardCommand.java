package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ServiceResharder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "reshard",
        description = "Changes a service's number of shards, while it serves.",
        footer =
                "New shards lie beside those that they came from. `stillframe balance` spreads them. If this is interrupted, run it again.")
final class ReshardCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "SERVICE", description = "Such as pricing.")
    String service = "";

    @Parameters(index = "1", paramLabel = "N", description = "How many shards it is to have.")
    int shards;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        ClusterFolder folder = cluster.current();
        try (var admin = new AdminClient(folder)) {
            new ServiceResharder(folder, admin, System.err::println).reshard(service, shards);
        }
        System.out.println(service + " has " + shards + (shards == 1 ? " shard" : " shards"));
    }
}
