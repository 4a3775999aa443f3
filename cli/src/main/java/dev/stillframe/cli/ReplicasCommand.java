package dev.stillframe.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "replicas",
        description = "Changes the size of every group, while the cluster runs.",
        footer = {
            "Groups grow to at most twice the smallest size that they have had, and groups of one not at all. The"
                    + " refusal gives the steps to a larger cluster.",
            GrowthOptions.AGAIN + " To undo it, give the old size.",
            NewcomerOptions.NEEDS
        })
final class ReplicasCommand implements Runnable {
    @Parameters(paramLabel = "N", description = "Replicas in each group, such as 3, 5 or 7.")
    int replicas;

    @Mixin
    NewcomerOptions newcomers = new NewcomerOptions();

    @Mixin
    SameHostOption sameHost = new SameHostOption();

    @Mixin
    GrowthOptions options = new GrowthOptions();

    @Override
    public void run() {
        options.apply(growth -> {
            growth.resize(replicas, newcomers.where(sameHost));
            return "Every group has " + replicas + (replicas == 1 ? " replica." : " replicas.");
        });
    }
}
