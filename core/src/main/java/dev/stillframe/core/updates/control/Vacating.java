package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stops the nodes whose replicas a planned epoch moves, so that they hand over their leads and finish their calls. {@link Fencing} follows. */
record Vacating(Node node, RollCall roll) {
    /** @param attended whether a command is watching, whose operator will start the new nodes */
    @Nullable
    Wait untilDone(List<Integer> moving, boolean attended) {
        if (moving.isEmpty()) {
            return null;
        }
        Topology now = node.topology();
        List<Integer> staying = now.nodeNumbers().stream()
                .filter(seat -> now.isVoter(seat) && !moving.contains(seat))
                .toList();
        List<Integer> leaving = moving.stream().map(now::holderOf).distinct().toList();
        roll.suspect(leaving);
        Wait running = roll.untilNone(Wait.NODES_TO_STOP, leaving, process -> !roll.isSilent(process));
        List<String> stopped =
                leaving.stream().filter(roll::isSilent).map(now::nodeName).toList();
        Wait unready = roll.untilReady(
                "the other replicas to be ready"
                        + (stopped.isEmpty() ? "" : ", which may need " + Wait.some(stopped) + " to be started again"),
                staying);
        if (running == null) {
            // A node that only the controller cannot reach has had no order to stop.
            return unready != null
                    ? unready
                    : roll.untilMissedBy(
                            staying, Wait.some(stopped) + " to stop, or to be stopped by hand. It is still heard by");
        }
        if (unready != null || !attended) {
            return unready != null
                    ? unready
                    : new Wait("the command", List.of("run it again, to move the next replicas"));
        }
        leaving.forEach(process -> node.send(process, new ControlNote.Stop(now.epoch())));
        return running;
    }
}
