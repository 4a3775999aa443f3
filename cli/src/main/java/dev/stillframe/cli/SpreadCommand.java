package dev.stillframe.cli;

import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "spread",
        description = "Moves nodes to other zones, until the cluster can bear the loss of any one.",
        footer = {
            "Each new node copies its groups' states before the old one is stopped. Run it again after an interruption.",
            NewcomerOptions.NEEDS
        })
final class SpreadCommand implements Runnable {
    @Mixin
    NewcomerOptions newcomers = new NewcomerOptions();

    @Mixin
    GrowthOptions options = new GrowthOptions();

    @Override
    public void run() {
        options.apply(growth -> growth.spread(newcomers.where()).stream()
                .map(line -> line + ".\n")
                .collect(Collectors.joining("", "", "The cluster can bear the loss of any one zone.")));
    }
}
