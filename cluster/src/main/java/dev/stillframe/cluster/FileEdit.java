package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What an operator has changed in a copy of the cluster file.
 *
 * @param folders the file of the command's folder, which is up to date
 * @param running the roster that the cluster has
 */
record FileEdit(ClusterConfig edited, ClusterConfig folders, Roster running) {
    private record Plan(Goal goal, Roster roster, Sharing allowed) implements WishRun.Plan {
        @Override
        public Enrolment enrol(Topology next) {
            return new Enrolment(next.epoch(), List.of(), roster.toBytes());
        }
    }

    /** Refuses every edit but those of readers, addresses and zones, and of the keys, which are for {@link KeyEdit}. */
    List<String> differences() {
        Topology now = running.topology();
        Topology wanted = edited.topology();
        if (wanted.epoch() != now.epoch()
                || edited.changes().version() != running.version()
                || edited.changes().addressEpoch() != running.addressEpoch()
                || edited.everyMember().stream()
                        .anyMatch(member -> member.generation() < running.generationOf(member.node()))) {
            throw refusal("the file is not of the cluster's present nodes. Edit what `stillframe config` prints now");
        }
        if (wanted.nodes() != now.nodes()
                || !new Transition(now, wanted).keepsSeats()
                || !edited.everyMember().stream()
                        .allMatch(member ->
                                running.hasMachineOf(member) && member.id().equals(now.nodeName(member.node())))) {
            throw refusal(
                    "nodes come and go only by `stillframe reader`, `group`, `replicas`, `layout` and `replace`, which make their keys");
        }
        if (!ClusterFileText.ownPartOf(edited).equals(ClusterFileText.ownPartOf(folders))) {
            throw refusal("the cluster does not store limits, `names` or `tls`. Change those in this folder's"
                    + " cluster.toml, and copy it to the hosts");
        }
        if (!edited.changes()
                .signers()
                .and(folders.changes().signers())
                .equals(folders.changes().signers())) {
            throw refusal(
                    "the frames that keys may sign count only in a verifier's own cluster.toml. Change them there");
        }
        var lines = new ArrayList<String>();
        for (Member after : edited.processes()) {
            Member before = running.everyMember().get(after.node());
            if (wanted.isReader(after.node()) != now.isReader(after.node())) {
                lines.add(after.id() + (wanted.isReader(after.node()) ? " is a reader" : " is no reader"));
            }
            if (hasMoved(after)) {
                lines.add(after.id() + " is on " + after.host() + ", with the ports " + after.httpPort() + " and "
                        + after.linkPort());
            }
            if (!Objects.equals(after.site(), before.site())) {
                lines.add(after.id() + (after.site() == null ? " is in no zone" : " is in the zone " + after.site()));
            }
        }
        return lines;
    }

    WishRun.Plan plan(AdminClient admin, Sharing allowed) {
        Topology wanted = edited.topology();
        var next = new Topology(
                wanted.epoch() + 1, wanted.foundingGroups(), wanted.replicas(), wanted.voting(), wanted.seats());
        boolean readdressed = edited.processes().stream()
                .anyMatch(node -> hasMoved(node)
                        || !Objects.equals(
                                node.site(),
                                running.everyMember().get(node.node()).site()));
        var roster = new Roster(
                next, edited.everyMember(), Signers.NONE, readdressed ? next.epoch() : running.addressEpoch());
        roster.requireNoHarmSince(running, allowed, "Name another host");
        // A mistyped address must cut off no node that runs.
        for (Member node : edited.processes().stream().filter(this::hasMoved).toList()) {
            Member before = running.everyMember().get(node.node());
            if (answers(before, admin) && !runsAt(node, admin)) {
                throw refusal(node.id() + " runs at its old address, and not at the new one. Stop it first");
            }
        }
        return new Plan(new Goal.OneEpoch(next), roster, allowed);
    }

    /** Only the node can say, since it also answers under another name of its host, and whatever its link port is. */
    private static boolean runsAt(Member node, AdminClient admin) {
        return answers(node, admin)
                && admin.reaching(node)
                        .rosterOf(node.node())
                        .everyMember()
                        .get(node.node())
                        .hasAddressOf(node);
    }

    private static boolean answers(Member node, AdminClient admin) {
        return !admin.reaching(node).survey(List.of(node)).getFirst().isDown();
    }

    private boolean hasMoved(Member after) {
        return !after.hasAddressOf(running.everyMember().get(after.node()));
    }

    private static ClusterException refusal(String why) {
        return new ClusterException("nothing was changed: " + why);
    }
}
