package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterPlan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "init", description = "Writes a new cluster's file, its keys and a folder for each node.")
final class InitCommand implements Runnable {
    @Mixin
    NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public void run() {
        cluster.write(ShapeOptions.USUAL, "writing keys and folders", ClusterPlan::create);
    }
}
