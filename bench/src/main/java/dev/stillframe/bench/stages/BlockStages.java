package dev.stillframe.bench.stages;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Watches a cluster under load, and prints what a block costs each role in a group. The limit is only the batches and syncs
 * that the protocol needs, so it leaves out the updates' own work.
 */
public final class BlockStages {
    /** The share of blocks for which a follower outside the quorum is woken. */
    private static final double GATHERED = 0.2;

    private enum Role {
        LEADER("Leading"),
        REPRODUCER("Reproducing and feeding"),
        QUORUM("The rest of the quorum"),
        OUTSIDE("Outside the quorum");

        final String title;

        Role(String title) {
            this.title = title;
        }
    }

    /** What a voter did between two of its statuses. */
    record Work(boolean led, long cpuMicros, long blocks, long reproduced, long batches) {
        static Work between(NodeStatus before, NodeStatus after) {
            return new Work(
                    after.isLeader(),
                    growth(before, after, "/cpu_us"),
                    growth(before, after, "/height"),
                    growth(before, after, "/counters/blocks_reproduced"),
                    growth(before, after, "/counters/batches_sent"));
        }

        private static long growth(NodeStatus before, NodeStatus after, String figure) {
            long growth =
                    after.json().at(figure).asLong() - before.json().at(figure).asLong();
            if (before.requireKnown().isDown() || after.isDown() || growth < 0) {
                throw new ClusterException(
                        after.member().id() + " is down or has restarted: every voter must run throughout");
            }
            return growth;
        }

        private Role role() {
            if (led) {
                return Role.LEADER;
            }
            return 2 * reproduced > blocks ? Role.REPRODUCER : batches >= blocks ? Role.QUORUM : Role.OUTSIDE;
        }
    }

    private BlockStages() {}

    public static void run(ClusterFolder cluster, int seconds, PrintWriter out)
            throws IOException, InterruptedException {
        BlockRoofline roofline = BlockRoofline.measure(cluster.path());
        List<Work> voters = new ArrayList<>();
        try (var admin = new AdminClient(cluster)) {
            List<NodeStatus> before = admin.status();
            Thread.sleep(Duration.ofSeconds(seconds));
            List<NodeStatus> after = admin.status();
            for (int i = 0; i < after.size(); i++) {
                if (cluster.config().topology().isVoter(after.get(i).member().node())) {
                    voters.add(Work.between(before.get(i), after.get(i)));
                }
            }
        }
        print(voters, roofline, out);
    }

    static void print(List<Work> voters, BlockRoofline roofline, PrintWriter out) {
        long groups = voters.stream().filter(Work::led).count();
        long blocks = voters.stream().filter(Work::led).mapToLong(Work::blocks).sum();
        long cpuMicros = voters.stream().mapToLong(Work::cpuMicros).sum();
        if (blocks == 0) {
            throw new ClusterException("no group made a block meanwhile");
        }
        List<Stage> stages = new ArrayList<>();
        double[] shares = new double[Role.values().length];
        for (Role role : Role.values()) {
            List<Work> holders =
                    voters.stream().filter(voter -> voter.role() == role).toList();
            double inAGroup = (double) holders.size() / groups;
            String name = String.format(Locale.ROOT, "%s (%.1f nodes)", role.title, inAGroup);
            stages.add(new Stage(name, "", inAGroup * limitNanos(role, (int) (voters.size() / groups), roofline)));
            shares[role.ordinal()] =
                    (double) holders.stream().mapToLong(Work::cpuMicros).sum() / cpuMicros;
        }
        out.printf(
                Locale.ROOT,
                "%,d blocks. Here, each end of a batch takes %.0f us and a sync %.0f.%n",
                blocks,
                roofline.batchNanos() / 1e3,
                roofline.syncNanos() / 1e3);
        Stage.print("A BLOCK", stages, shares, 1e3 * cpuMicros / blocks, out);
    }

    /** An exchange is a batch each way. The quorum has an append and an echo, and the leader a seal, a word and the updates. */
    private static double limitNanos(Role role, int replicas, BlockRoofline roofline) {
        int quorum = replicas / 2;
        double exchange = 2 * roofline.batchNanos();
        return switch (role) {
            case LEADER -> (1 + 2 * quorum + GATHERED * (replicas - 1 - quorum) + 3) * exchange + roofline.syncNanos();
            case REPRODUCER -> 3.5 * exchange + roofline.syncNanos();
            case QUORUM -> 2 * exchange + roofline.syncNanos();
            case OUTSIDE -> GATHERED * (exchange + roofline.syncNanos());
        };
    }
}
