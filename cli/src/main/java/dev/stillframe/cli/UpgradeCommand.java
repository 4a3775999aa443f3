package dev.stillframe.cli;

import dev.stillframe.cluster.Upgrade;
import dev.stillframe.core.base.cluster.Version;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = "Takes a cluster of an earlier release to this one, once all nodes have been restarted on it.",
        footer =
                "Until this command has seen every node prepared, the earlier release can run again. Afterwards it cannot.")
final class UpgradeCommand implements Runnable {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    WaitOption wait = new WaitOption();

    @Option(
            names = "--empty",
            paramLabel = "SHARD",
            split = ",",
            description = "For data of 0.1.0: confirms that these shards have no rows.")
    Set<String> empty = new HashSet<>();

    @Override
    public void run() {
        System.out.println(
                Upgrade.run(cluster.open(), empty, wait.watch())
                        ? "The cluster is now at version " + Version.CURRENT + ", and every node is ready."
                                + " Copy cluster.toml to every host."
                        : "The cluster is at version " + Version.CURRENT + " already.");
    }
}
