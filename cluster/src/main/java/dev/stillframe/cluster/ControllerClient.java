package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A command's line to the controller, which follows it from leader to leader. It keeps the folder's cluster file as the cluster says. */
final class ControllerClient implements AutoCloseable {
    private ClusterFolder folder;
    private AdminClient admin;
    private @Nullable Member leader;

    ControllerClient(ClusterFolder folder) {
        this.folder = folder;
        this.admin = new AdminClient(folder);
    }

    ClusterFolder folder() {
        return folder;
    }

    AdminClient admin() {
        return admin;
    }

    /** Takes in all that the nodes know, and tells them what only the file knows: after a power cut, a group may need its new nodes to elect. */
    void exchangeRosters() {
        Refresh refresh = Refresh.askAll(folder.config(), admin).requireAny(admin);
        update(refresh::appliedTo);
        ClusterConfig config = folder.config();
        Topology running = Objects.requireNonNullElse(config.changes().from(), config.topology());
        admin.announceToAll(
                config.processes().stream()
                        .filter(node -> running.hasNode(node.node()))
                        .toList(),
                config.roster().under(running));
    }

    /**
     * One try, which gives null while the first group has no leader that answers.
     *
     * @param attending whether the command will have new nodes started
     */
    @Nullable
    Progress ask(boolean attending) {
        Progress progress =
                leader == null ? null : admin.progress(leader.node(), attending).orElse(null);
        if (progress == null) {
            leader = admin.leader(Change.groupOf(folder.config().topology())).orElse(null);
            progress = leader == null
                    ? null
                    : admin.progress(leader.node(), attending).orElse(null);
        }
        if (progress == null) {
            // The first group may have been removed, or have moved to nodes that the file lacks.
            update(Refresh.askAll(folder.config(), admin)::appliedTo);
        }
        return progress;
    }

    /** Writes into the file what the controller has said, with its node's roster. Returns false if that node is no longer there to ask. */
    boolean note(Progress progress) {
        var rosters = new ArrayList<Roster>();
        int node = Objects.requireNonNull(leader).node();
        if (!AdminClient.succeeds(() -> rosters.add(admin.rosterOf(node)))
                || rosters.getFirst().topology().epoch() != progress.now().epoch()) {
            return false;
        }
        update(file -> Refresh.asOf(progress, new Refresh(rosters).appliedTo(file)));
        return true;
    }

    /** With its nodes that are down, which a `layout` may have stopped before it was killed. */
    String describeFirstGroup() {
        ClusterConfig config = folder.config();
        int group = Change.groupOf(config.topology());
        List<String> down = admin.status(config.membersOf(group)).stream()
                .filter(NodeStatus::isDown)
                .map(replica -> config.holderOf(replica.member()).id())
                .toList();
        return Topology.groupName(group) + (down.isEmpty() ? "" : " (down: " + Wait.some(down) + ")");
    }

    /** The roster of the controller's own node, with none of the file's edits. */
    Roster roster() {
        return admin.rosterOf(Objects.requireNonNull(leader).node());
    }

    /** One try, through the last leader. Returns whether the first group has stored the wish, and throws if it refuses. */
    boolean state(Wish wish) {
        try {
            admin.wish(Objects.requireNonNull(leader).node(), wish);
            return true;
        } catch (ClusterException e) {
            if (AdminClient.isLasting(e) || ClusterException.reason(e).startsWith(Code.CONFLICT.label())) {
                throw new ClusterException(ClusterException.reason(e).replaceFirst("^[a-z_]+: ", ""));
            }
            return false;
        }
    }

    /** One try, through the last leader. Returns whether the first group has stored that. */
    boolean holdRepairs(boolean held) {
        return AdminClient.succeeds(
                () -> admin.holdRepairs(Objects.requireNonNull(leader).node(), held));
    }

    void update(UnaryOperator<ClusterConfig> change) {
        folder = Refresh.write(folder, change);
        admin = admin.with(folder.config());
    }

    @Override
    public void close() {
        admin.close();
    }
}
