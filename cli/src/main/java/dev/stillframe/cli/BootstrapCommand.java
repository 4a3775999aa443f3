package dev.stillframe.cli;

import dev.stillframe.cluster.Bootstrap;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "bootstrap",
        description = "Starts a new cluster whose nodes were given empty volumes.",
        footer = "Run it once, by hand, with every node running. It leaves alone any group that has data.")
final class BootstrapCommand implements Runnable {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    WaitOption wait = new WaitOption();

    @Override
    public void run() {
        List<String> started = Bootstrap.run(cluster.current(), wait.watch()).stream()
                .map(Topology::groupName)
                .toList();
        System.out.println(
                started.isEmpty() ? "Every group has started already." : "Started " + String.join(", ", started) + ".");
    }
}
