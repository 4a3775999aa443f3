package dev.stillframe.cli;

import dev.stillframe.cluster.Refresh;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "config",
        description = "Prints cluster.toml with the nodes that the running cluster has now.",
        footer = "Limits and client keys are those of the folder's own file. `stillframe apply` takes an edited copy.")
final class ConfigCommand implements Runnable {
    @Option(names = "--save", description = "Update the folder's cluster.toml, and print nothing.")
    boolean save;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        if (save) {
            Refresh.save(cluster.open());
        } else {
            System.out.print(Refresh.print(cluster.open()));
        }
    }
}
