package dev.stillframe.cli;

import dev.stillframe.cluster.Member;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.Spread;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "spare",
        description = "Enrols nodes that take the place of a lost one by themselves, and holds such repairs back.",
        subcommands = {
            SpareCommand.Add.class,
            SpareCommand.Remove.class,
            SpareCommand.Hold.class,
            SpareCommand.Release.class
        })
final class SpareCommand {
    @Command(
            name = "add",
            description = "Adds a node that holds nothing until another has been silent for repair_after_ms.",
            footer = {GrowthOptions.AGAIN, NewcomerOptions.NEEDS})
    static final class Add implements Runnable {
        @Option(
                names = "--count",
                paramLabel = "N",
                description = "How many. Default: one on each of --hosts, or else 1.")
        @Nullable
        Integer count;

        @Mixin
        NewcomerOptions newcomers = new NewcomerOptions();

        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> {
                List<Member> added = growth.addSpares(newcomers.howMany(count), newcomers.where());
                Spread spread = growth.config().roster().spread();
                return added.stream()
                        .map(spare -> "Added the spare " + spare.id() + ". " + reach(spread, spare.node()))
                        .collect(Collectors.joining("\n"));
            });
        }

        private static String reach(Spread spread, int spare) {
            List<String> suited = Mending.coveredBy(spread, spare).stream()
                    .map(spread.topology()::nodeName)
                    .toList();
            return suited.isEmpty()
                    ? "It can take no node's place: that needs three replicas, and a host and zone that keep them apart."
                    : "It can take the place of " + Wait.some(suited) + ".";
        }
    }

    @Command(name = "remove", description = "Removes a spare.", footer = GrowthOptions.AGAIN)
    static final class Remove implements Runnable {
        @Parameters(paramLabel = "NODE", description = "Such as node-3.")
        String node = "";

        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> {
                growth.removeSpare(node);
                return "Removed " + node + ".";
            });
        }
    }

    @Command(name = "hold", description = "Begins a maintenance hold, during which no repair begins.")
    static final class Hold implements Runnable {
        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> {
                growth.holdRepairs(true);
                return "No repair begins until `stillframe spare release`.";
            });
        }
    }

    @Command(name = "release", description = "Ends the maintenance hold.")
    static final class Release implements Runnable {
        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> {
                growth.holdRepairs(false);
                return "Spares may take the place of silent nodes.";
            });
        }
    }
}
