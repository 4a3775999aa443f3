package dev.stillframe.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "group",
        description = "Adds and removes groups, while the cluster runs.",
        subcommands = {GroupCommand.Add.class, GroupCommand.Remove.class})
final class GroupCommand {
    @Command(
            name = "add",
            description = "Adds a group with no shards, and returns when its nodes are ready.",
            footer = {
                "Shared nodes take the new replicas in. With --hosts or --port, the new groups share new nodes instead.",
                GrowthOptions.AGAIN,
                NewcomerOptions.NEEDS
            })
    static final class Add implements Runnable {
        @Option(names = "--count", paramLabel = "N", description = "How many groups. Default: 1.")
        int count = 1;

        @Mixin
        NewcomerOptions newcomers = new NewcomerOptions();

        @Mixin
        SameHostOption sameHost = new SameHostOption();

        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(
                    growth -> "Added " + GrowthOptions.names(growth.addGroups(count, newcomers.where(sameHost))) + ".");
        }
    }

    @Command(
            name = "remove",
            description = "Removes a group that holds no shards. Nodes that hold no other group exit.",
            footer = GrowthOptions.AGAIN)
    static final class Remove implements Runnable {
        @Parameters(paramLabel = "GROUP", description = "Such as g3.")
        String group = "";

        // It lets a group that is down be written off after a loss of updates. It is off since that group may hold the
        // only copy of some messages. Turn it on if it can never be started again. See
        // journal/bugs/bug-2011-down-group-is-removed-with-kept-messages.md.
        @Option(
                names = "--drop-messages",
                description =
                        "Removes a group that is down though the cluster once lost updates, with any messages that it has kept since.")
        boolean dropMessages;

        @Mixin
        SameZoneOption sameZone = new SameZoneOption();

        @Mixin
        GrowthOptions options = new GrowthOptions();

        @Override
        public void run() {
            options.apply(growth -> {
                growth.removeGroup(group, dropMessages, sameZone.allowed());
                return "Removed " + group + ".";
            });
        }
    }
}
