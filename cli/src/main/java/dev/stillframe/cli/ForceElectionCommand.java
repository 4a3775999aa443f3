package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.Roster;
import dev.stillframe.cluster.Watch;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "force-election",
        description = "Lets a stuck group go on without the replicas, disks or witnesses that it waits for.",
        footer = "This is your consent to lose any acknowledged updates that the running replicas lack.")
final class ForceElectionCommand implements Runnable {
    private static final Duration MAJORITY_PATIENCE = Duration.ofSeconds(10);

    @Parameters(
            paramLabel = "NODE",
            description =
                    "The replica with the greatest height, such as g0-r1. A shared node stands in each of its groups that has no leader or waits for consent.")
    String node = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    // It lets an election be forced beside empty successors. It is off since their old machines could wake and form a
    // second majority. Turn it on once those are destroyed or wiped. See
    // journal/bugs/bug-1421-forced-replacement-splits-group.md.
    @Option(
            names = "--old-machines-gone",
            description = "Confirms that the machines which were replaced can never run again.")
    boolean oldMachinesGone;

    @Override
    public void run() {
        ClusterFolder folder = cluster.open();
        try (var admin = new AdminClient(folder)) {
            ClusterConfig config = folder.config();
            int named = config.member(node).node();
            List<Integer> chosen = (config.topology().isShared(named) ? stuck(config, admin, named) : List.of(named))
                    .stream()
                            .map(replica ->
                                    waitingLeader(config, admin, replica).orElse(replica))
                            .toList();
            // The order lasts for a while, and would count a successor that came up meanwhile.
            new Watch(MAJORITY_PATIENCE, _ -> {})
                    .await(
                            "replicas, and changed nothing",
                            () -> chosen.stream()
                                    .filter(replica ->
                                            !hasSafeMajority(cluster.open().config(), admin, replica))
                                    .map(replica -> "a majority of "
                                            + Topology.groupName(
                                                    config.topology().groupOf(replica)) + " must be up")
                                    .toList());
            for (int replica : chosen) {
                admin.forceElection(replica);
                System.out.println(config.member(replica).id()
                        + " is standing for election. `stillframe status` shows the outcome. If you use atomic updates, then run"
                        + " `stillframe torn "
                        + Topology.groupName(config.topology().groupOf(replica)) + "`.");
            }
        }
    }

    private List<Integer> stuck(ClusterConfig config, AdminClient admin, int shared) {
        List<Integer> replicas = config.topology().heldBy(shared).stream()
                .filter(replica ->
                        admin.leader(config.topology().groupOf(replica)).isEmpty()
                                || waitingLeader(config, admin, replica).isPresent())
                .toList();
        if (replicas.isEmpty()) {
            throw new ClusterException("nothing was changed: every group of " + node + " has a leader");
        }
        return replicas;
    }

    /** Only a leader can take the consent that it waits for, whichever of its replicas was named. */
    private static Optional<Integer> waitingLeader(ClusterConfig config, AdminClient admin, int replica) {
        if (!config.topology().isVoter(replica)) {
            return Optional.empty();
        }
        return admin.status(config.membersOf(config.topology().groupOf(replica))).stream()
                .filter(status -> status.isLeader() && status.awaitsConsent())
                .map(status -> status.member().node())
                .findAny();
    }

    /** Throws if waiting would not help. */
    private boolean hasSafeMajority(ClusterConfig config, AdminClient admin, int chosen) {
        if (config.topology().isVoter(chosen)) {
            List<NodeStatus> up = admin
                    .status(config.membersOf(config.topology().groupOf(chosen)))
                    .stream()
                    .filter(status -> !status.isDown())
                    .toList();
            // An election among empty disks would found an empty group in the place of the real one.
            if (!up.isEmpty() && up.stream().allMatch(NodeStatus::isEmpty)) {
                throw new ClusterException(
                        "every replica of " + config.member(chosen).id()
                                + "'s group that answers has an empty disk. Mount the disks, start"
                                + " a replica that has one, or use `stillframe restore`. For a first start, use `stillframe bootstrap`");
            }
            Roster known = admin.withWhatIsKnownTo(up);
            if (known.topology().voting() != config.topology().voting()) {
                throw new ClusterException("nothing was changed: the groups have another size" + Roster.OUT_OF_DATE);
            }
            requireOneMajority(config.with(known), config.topology().groupOf(chosen), up);
            return up.size() >= config.topology().majority();
        }
        return true;
    }

    /** A successor that has never caught up may be unknown to the replicas that do not answer, which still count its old machine. */
    private void requireOneMajority(ClusterConfig config, int group, List<NodeStatus> up) {
        List<String> successors = config.membersOf(group).stream()
                .filter(member -> member.generation() > 0)
                .filter(member ->
                        up.stream().noneMatch(status -> status.member().node() == member.node() && !status.isEmpty()))
                .map(member -> config.holderOf(member).id())
                .toList();
        int elsewhere = config.topology().replicas() - up.size() + successors.size();
        if (!oldMachinesGone
                && !successors.isEmpty()
                && elsewhere >= config.topology().majority()) {
            throw new ClusterException("nothing was changed: the old machine of " + String.join(" and of ", successors)
                    + " may be in a second majority, whose updates would be lost. Make sure that it can never run again,"
                    + " and then add --old-machines-gone");
        }
    }
}
