package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a silent process out of its groups, before an epoch shuts its disk out for good. It may return at any moment, and help to commit
 * what only one other replica holds. So a majority of each group first drops its messages, and then catches up without it.
 */
final class Fencing {
    private final Node node;
    private final RollCall roll;

    /** By group, how far its leader had come once a majority dropped those messages, and when they were first seen to. */
    private final Map<Integer, Long> heights = new HashMap<>();

    private long shunnedAt = Long.MAX_VALUE;

    Fencing(Node node, RollCall roll) {
        this.node = node;
        this.roll = roll;
    }

    /** While a group lacks a majority without it, the process is heard again. */
    @Nullable
    Wait untilDone(int process) {
        Topology now = node.topology();
        List<Integer> groups = now.groupsOn(process);
        Wait unready = roll.untilMajority("a sound majority in", groups, process, Standing::ready);
        if (unready == null && !groups.isEmpty()) {
            roll.shun(process);
        }
        Wait unshunned = unready != null
                ? unready
                : Wait.briefly(roll.untilMajority(
                        "the silent node to be shut out of", groups, process, its -> its.shunned() == process));
        if (unshunned != null) {
            heights.clear();
            shunnedAt = Long.MAX_VALUE;
            return unshunned;
        }
        shunnedAt = Math.min(shunnedAt, node.now());
        noteLeaders(groups, process);
        return groups.stream()
                .map(group -> untilLevel(group, process))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private @Nullable Wait untilLevel(int group, int process) {
        long height = heights.getOrDefault(group, Long.MAX_VALUE);
        return roll.untilMajority(
                "the other replicas to go on without the silent node in",
                List.of(group),
                process,
                its -> its.height() >= height);
    }

    private void noteLeaders(List<Integer> groups, int process) {
        Topology now = node.topology();
        for (int group : groups) {
            for (int seat : now.votersOf(group)) {
                Standing its = roll.answerOf(seat);
                if (its != null
                        && its.askedAt() >= shunnedAt
                        && its.settledEpoch() == now.epoch()
                        && now.holderOf(seat) != process) {
                    heights.putIfAbsent(group, its.height());
                }
            }
        }
    }
}
