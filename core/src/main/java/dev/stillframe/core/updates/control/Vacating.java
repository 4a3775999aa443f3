package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stops the nodes whose replicas an epoch moves, before that epoch shuts their disks out for good. The other replicas then catch up
 * with each other, so a majority has each acknowledged update without those disks.
 */
final class Vacating {
    private final Node node;
    private final RollCall roll;

    /** By group, how far its leader had come once the old nodes were silent. */
    private final Map<Integer, Long> heights = new HashMap<>();

    Vacating(Node node, RollCall roll) {
        this.node = node;
        this.roll = roll;
    }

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
        Wait running = roll.untilNone(Wait.NODES_TO_STOP, leaving, process -> !roll.isSilent(process));
        List<String> stopped =
                leaving.stream().filter(roll::isSilent).map(now::nodeName).toList();
        Wait unready = roll.untilReady(
                "the other replicas to be ready"
                        + (stopped.isEmpty() ? "" : ", which may need " + Wait.some(stopped) + " to be started again"),
                staying);
        if (running == null) {
            return unready != null ? unready : untilLevel(staying);
        }
        heights.clear();
        if (unready != null || !attended) {
            return unready != null
                    ? unready
                    : new Wait("the command", List.of("run it again, to move the next replicas"));
        }
        leaving.forEach(process -> node.send(process, new ControlNote.Stop(now.epoch())));
        return running;
    }

    private @Nullable Wait untilLevel(List<Integer> staying) {
        Topology now = node.topology();
        for (int seat : staying) {
            Standing answer = roll.answerOf(seat);
            if (answer != null && answer.leads()) {
                heights.putIfAbsent(now.groupOf(seat), answer.height());
            }
        }
        return roll.untilNone(
                "the other replicas to go on without them",
                staying,
                seat -> !roll.says(
                        seat, its -> its.height() >= heights.getOrDefault(now.groupOf(seat), Long.MAX_VALUE)));
    }
}
