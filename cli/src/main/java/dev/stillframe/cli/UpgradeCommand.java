package dev.stillframe.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Puts a new release of Stillframe to use, once every node runs it.",
        footer = "Until then any node can go back to the release before. Afterwards none can.")
final class UpgradeCommand implements Runnable {
    @Mixin
    GrowthOptions options = new GrowthOptions();

    @Override
    public void run() {
        options.apply(growth -> (growth.upgrade()
                        ? "The cluster is now at version "
                        : "No node has a newer release. The cluster stays at version ")
                + growth.config().topology().version() + ".");
    }
}
