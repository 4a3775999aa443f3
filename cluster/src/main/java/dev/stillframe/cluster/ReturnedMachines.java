package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Signers;
import java.util.Arrays;
import java.util.List;

/**
 * Old machines that run again after their {@link Replacement} was interrupted. The file lists a successor that has no folder, and any
 * node that was told the file's roster would shut the old machine out.
 */
public final class ReturnedMachines {
    private ReturnedMachines() {}

    /** A line for each. */
    public static List<String> advice(ClusterConfig config, AdminClient admin, List<NodeStatus> nodes) {
        return find(config, admin, nodes).stream()
                .map(old -> "`stillframe replace " + old.id() + "` has not finished, and the old machine is running on "
                        + old.host() + ". Stop it and run that again, if its groups can spare it. To keep it, add"
                        + " --catch-up when you replace another node.")
                .toList();
    }

    static void requireNone(ClusterConfig config, AdminClient admin, List<NodeStatus> nodes) {
        List<String> advice = advice(config, admin, nodes);
        if (!advice.isEmpty()) {
            throw new ClusterException(String.join(" ", advice));
        }
    }

    /** The file with each of them back in its slot. */
    static ClusterConfig reinstated(ClusterConfig config, AdminClient admin, List<NodeStatus> nodes) {
        List<Member> members = config.everyMember();
        for (Member old : find(config, admin, nodes)) {
            byte[] successor = config.member(old.node()).publicKey();
            members = members.stream()
                    .map(own -> Arrays.equals(own.publicKey(), successor) ? own.backAt(old) : own)
                    .toList();
        }
        return config.with(new Roster(config.topology(), members));
    }

    /** Only the nodes still know an old machine's address. */
    private static List<Member> find(ClusterConfig config, AdminClient admin, List<NodeStatus> nodes) {
        Signers signers = config.changes().signers();
        if (signers.keyLimits().isEmpty()) {
            return List.of();
        }
        List<Roster> heard = admin.rostersStillGivenBy(nodes);
        return config.processes().stream()
                .flatMap(own -> Rivals.holdersOf(own, heard)
                        .filter(old -> own.hasHad(old.publicKey()) && signers.hasLimit(old.publicKey()))
                        .filter(old -> runs(old, admin.reaching(old)))
                        .limit(1))
                .toList();
    }

    /** A successor may answer at the same address. */
    private static boolean runs(Member old, AdminClient admin) {
        return Rivals.holdersOf(old, admin.rostersStillGivenBy(admin.survey(List.of(old))))
                .anyMatch(holder -> Arrays.equals(holder.publicKey(), old.publicKey()));
    }
}
