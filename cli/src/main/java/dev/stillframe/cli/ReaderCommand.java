package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Growth;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "reader",
        description = "Adds and removes readers, while the cluster runs.",
        subcommands = {ReaderCommand.Add.class, ReaderCommand.Remove.class})
final class ReaderCommand {
    @Command(
            name = "add",
            description = "Adds a reader with no vote, or gives a replica the role.",
            footer = {GrowthOptions.AGAIN, NewcomerOptions.NEEDS})
    static final class Add implements Runnable {
        @Parameters(
                arity = "0..1",
                paramLabel = "NODE",
                description = "A node that votes, such as g0-r1 or node-1. Default: a new node.")
        @Nullable
        String node;

        @Option(
                names = "--count",
                paramLabel = "N",
                description = "How many new nodes. Default: one on each of --hosts, or else 1.")
        @Nullable
        Integer count;

        @Mixin
        NewcomerOptions newcomers = new NewcomerOptions();

        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> node == null ? addApart(growth) : giveRole(growth, node));
        }

        private String addApart(Growth growth) {
            return "Added " + GrowthOptions.names(growth.addReaders(newcomers.howMany(count), newcomers.where())) + ".";
        }

        private String giveRole(Growth growth, String id) {
            if (count != null || newcomers.port != null || !newcomers.hosts.isEmpty()) {
                throw new ClusterException("--count, --hosts and --port are for new nodes, so name no node with them");
            }
            growth.makeReader(id);
            return id + " is a reader. Restart it when it suits you, to give it a reader's threads and memory.";
        }
    }

    @Command(
            name = "remove",
            description = "Removes a reader with no vote, or takes the role from a replica.",
            footer = GrowthOptions.AGAIN)
    static final class Remove implements Runnable {
        @Parameters(arity = "0..1", paramLabel = "NODE", description = "Such as reader-0. Default: the last reader.")
        @Nullable
        String node;

        @Mixin
        SameZoneOption sameZone = new SameZoneOption();

        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> {
                String id = node != null ? node : growth.lastReader();
                growth.removeReader(id, sameZone.allowed());
                return id + " is no longer a reader.";
            });
        }
    }
}
