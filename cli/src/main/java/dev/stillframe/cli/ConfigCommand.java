package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Refresh;
import dev.stillframe.cluster.StaleFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "config",
        description = "Prints cluster.toml with the nodes and client keys that the running cluster has now.",
        footer = "Limits are those of the folder's own file. `stillframe apply` takes an edited copy.")
final class ConfigCommand implements Runnable {
    @Option(names = "--save", description = "Update the folder's cluster.toml, and print nothing.")
    boolean save;

    @Option(
            names = "--from",
            paramLabel = "HOST:PORT",
            description = "Ask this node, if all that the file lists have left.")
    @Nullable
    String from;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        ClusterFolder folder = from == null ? cluster.open() : StaleFile.findThrough(cluster.open(), from);
        if (save) {
            Refresh.save(folder);
        } else {
            System.out.print(Refresh.print(folder));
        }
    }
}
