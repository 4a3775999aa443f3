package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "drop",
        description = "Deletes for good what a rollback has left of a table or a service.",
        footer = "`stillframe status` lists what is left. Nothing that the deployed code has can be dropped.")
final class DropCommand implements Runnable {
    @Parameters(
            paramLabel = "NAME",
            description = "SERVICE.TABLE for its rows, or SERVICE for all its rows and the messages to it.")
    String name = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        try (var admin = new AdminClient(cluster.current())) {
            admin.drop(name);
        }
        System.out.println("dropped " + name);
    }
}
