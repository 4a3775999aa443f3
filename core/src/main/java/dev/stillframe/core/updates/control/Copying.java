package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has a spare copy the states of a process's groups, while that process still counts. This binds nobody: the spare gives up once it is no longer asked. */
final class Copying {
    private final Node node;
    private final RollCall roll;
    private Goal.@Nullable Handover wanted;
    private long request;
    private ControlNote.@Nullable Copied answer;
    private long answeredAt;

    Copying(Node node, RollCall roll) {
        this.node = node;
        this.roll = roll;
    }

    void receive(int from, ControlNote.Copied copied) {
        if (wanted != null && from == wanted.spare() && copied.process() == wanted.process()) {
            answer = copied;
            answeredAt = node.now();
        }
    }

    /** A copy from before now will not do, since its group may have lost updates meanwhile. */
    void startRepairOver() {
        wanted = wanted != null && wanted.repair() ? null : wanted;
    }

    boolean isFor(Goal.Handover goal) {
        return goal.equals(wanted);
    }

    /** @param recent whether the copy must be newer than the first asking, and not just whole */
    @Nullable
    Wait untilDone(Goal.Handover goal, boolean recent) {
        Topology now = node.topology();
        if (!isFor(goal)) {
            wanted = goal;
            request = node.host().random().nextLong() | 1;
            answer = null;
        }
        List<Integer> replicas = now.replicasOn(goal.process());
        node.send(
                goal.spare(),
                new ControlNote.Copy(
                        now.epoch(),
                        goal.process(),
                        request,
                        replicas.stream().map(this::sourceFor).toList()));
        ControlNote.Copied told = node.now() - answeredAt < RollCall.SILENCE_MICROS ? answer : null;
        if (told != null && (recent ? told.request() == request : told.request() != 0)) {
            return null;
        }
        String spare = now.nodeName(goal.spare());
        return new Wait(
                Wait.COPYING,
                List.of(
                        told == null
                                ? spare + " has yet to answer"
                                : spare + " has " + told.groups() + " of " + replicas.size()));
    }

    private ControlNote.Source sourceFor(int replica) {
        Topology now = node.topology();
        for (int sibling : now.nodesOf(now.groupOf(replica))) {
            Standing standing = roll.answerOf(sibling);
            if (standing != null && standing.leads()) {
                return new ControlNote.Source(standing.height(), now.replicaOf(sibling));
            }
        }
        return new ControlNote.Source(0, Topology.NO_NODE);
    }
}
