package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes the folders and keys of the processes that an epoch brings. None of them can run until the cluster has agreed on that epoch. */
record NewMachines(ClusterFolder folder, AdminClient admin) {
    /** Writes nothing if it refuses the hosts. */
    Enrolment enrol(Topology next, Newcomers where) {
        ClusterConfig config = folder.config();
        var transition = new Transition(config.topology(), next);
        if (next.nodes() > config.topology().nodes()) {
            NodeRoom.require(config.topology(), next, admin.survey(config.processes()));
        }
        var signingKeys = new TreeMap<Integer, byte[]>();
        transition.newProcesses().forEach(node -> signingKeys.put(node, Keys.newKey()));
        Roster roster = where.seat(config, next, signingKeys);
        roster.requireNoHarmSince(config.roster(), where.allowed(), Newcomers.MORE_HOSTS);
        signingKeys.keySet().stream().filter(next::isSpare).forEach(spare -> requireUseful(roster.spread(), spare));
        if (!signingKeys.isEmpty()) {
            write(
                    new ClusterFolder(folder.path(), config.with(roster)),
                    signingKeys,
                    !transition.newGroups().isEmpty());
        }
        return new Enrolment(
                next.epoch(),
                signingKeys.values().stream().map(Keys::publicKeyOf).toList(),
                roster.toBytes());
    }

    private static void requireUseful(Spread spread, int spare) {
        if (Mending.isLostWithAllItCovers(spread, spare)) {
            throw new ClusterException(
                    "nothing was changed: a spare on " + spread.placeOf(spare).host()
                            + " would be lost together with any node whose place it could take. Name a host of its own with --hosts");
        }
    }

    /** A new replica of an old group is blank. A new group starts with the applications that the others run. */
    private void write(ClusterFolder next, Map<Integer, byte[]> signingKeys, boolean newGroups) {
        List<NodeStatus> running = admin.survey(folder.config().members());
        var issuer = new Issuer(folder, running, false);
        Topology later = next.config().topology();
        Checkpoint first = newGroups
                ? Founding.checkpointOf(
                        admin.founding(admin.anyReady(folder.config().voters()).node()))
                : null;
        signingKeys.forEach((node, key) -> {
            issuer.issue(next.node(node), key);
            if (first != null) {
                if (later.isShared(node)) {
                    next.node(node).format(null);
                }
                later.replicasOn(node).forEach(replica -> next.node(replica).format(first));
            }
        });
    }

    /** Deletes those of a wish that was refused, unless the cluster has them after all. */
    void discard(Enrolment enrolment) {
        if (enrolment.keys().isEmpty()) {
            return;
        }
        var planned = new ClusterFolder(
                folder.path(), folder.config().with(Roster.parse(enrolment.machines(), folder.config())));
        for (Member member : planned.config().processes()) {
            NodeFolder unused = planned.node(member.node());
            if (enrolment.keys().stream().anyMatch(member::hasHad)
                    && folder.config().everyMember().stream().noneMatch(known -> known.hasHad(member.publicKey()))
                    && unused.isAtHand()) {
                ClusterFolder.delete(unused.path());
            }
        }
    }
}
