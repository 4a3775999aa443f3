package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.NextEpoch;

/** Refuses a size at which the old disks of an earlier one could serve as a minority, and says how else to get there. */
final class GrowthLimit {
    private static final int PORT_STEP = 1_000;

    private GrowthLimit() {}

    static void require(ClusterConfig config, int wanted) {
        int smallest = config.changes().signers().fewestVotes(config.topology());
        if (wanted > NextEpoch.mostReplicasAfter(smallest)) {
            throw new ClusterException(
                    "nothing was changed. " + reason(smallest) + stepsToANewCluster(config, "--replicas " + wanted));
        }
    }

    private static String reason(int smallest) {
        return smallest == 1
                ? "Groups with one voting replica do not grow in place, since an old copy of its disk could later serve alone."
                : "Groups that have had " + smallest + " replicas grow in place only to "
                        + NextEpoch.mostReplicasAfter(smallest) + ", since old copies of those disks could later serve"
                        + " as a minority.";
    }

    static String stepsToANewCluster(ClusterConfig config, String options) {
        int lastPort =
                config.everyMember().stream().mapToInt(Member::linkPort).max().orElseThrow();
        String place = config.tls() ? "--hosts HOST,HOST,..." : "--port " + (lastPort / PORT_STEP + 1) * PORT_STEP;
        return " Move to a new cluster instead. Updates stop from the first step until clients use the new one:"
                + "\n  stillframe backup --final BACKUP"
                + "\n  stillframe restore BACKUP --dir NEW " + options + " " + place
                + "\nThen stop this cluster's nodes, start the new ones, and give clients their addresses and keys";
    }
}
