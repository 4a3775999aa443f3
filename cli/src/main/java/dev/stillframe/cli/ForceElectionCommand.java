package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.NodeStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "force-election",
        description = "Lets a stuck group's bare majority elect a node, without the replicas that it waits for.",
        footer = "If one of that majority has lost or rolled back its disk, acknowledged updates may be lost.")
final class ForceElectionCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The replica with the greatest height, such as g0-r1.")
    String node = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        ClusterFolder folder = cluster.open();
        try (var admin = new AdminClient(folder)) {
            int chosen = folder.config().member(node).node();
            requireData(folder.config(), admin, chosen);
            admin.forceElection(chosen);
        }
        System.out.println(node + " is standing for election. `stillframe status` shows the outcome.");
    }

    /** An election among empty disks would found an empty group in the place of the real one. */
    private void requireData(ClusterConfig config, AdminClient admin, int chosen) {
        if (config.topology().isVoter(chosen)) {
            List<NodeStatus> up = admin
                    .status(config.membersOf(config.topology().groupOf(chosen)))
                    .stream()
                    .filter(status -> !status.isDown())
                    .toList();
            if (!up.isEmpty() && up.stream().allMatch(NodeStatus::isEmpty)) {
                throw new ClusterException(
                        "every replica of " + node + "'s group that answers has an empty disk. Mount the disks, start"
                                + " a replica that has one, or use `stillframe restore`. For a first start, use `stillframe bootstrap`");
            }
        }
    }
}
