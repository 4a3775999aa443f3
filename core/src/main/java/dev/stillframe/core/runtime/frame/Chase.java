package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks for seals that are late, so that two groups that can reach each other need no hub. Questions and answers carry
 * whole tables, so a leader asks only a few groups at a time, and news still reaches all in a few steps.
 */
final class Chase {
    private static final int GROUPS_AT_ONCE = 3;
    private static final long PATIENCE_MICROS = 40_000;
    /** Every leader asks the one that is late, so in a large cluster each asks less often. */
    private static final long MICROS_FOR_EACH_GROUP = 500;

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    /** By group, the seal that was found late, and when to ask for a later one. */
    private final long[] lateSeals;

    private final long[] askAt;
    private long nextAt;

    /** A new leader asks at once, which also makes it known. */
    Chase(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.lateSeals = new long[node.settings().groupRoom()];
        this.askAt = new long[lateSeals.length];
    }

    /** {@code needed} is the newest stamp that this leader waits for. */
    void turn(long needed) {
        List<Integer> groups = node.topology().groupNumbers();
        long patience = PATIENCE_MICROS + MICROS_FOR_EACH_GROUP * groups.size();
        long overdue = Math.max(needed, node.clock().now() - Seals.IDLE_MICROS - patience);
        List<Integer> due = new ArrayList<>();
        for (int group : groups) {
            long seal = table.sealed(group);
            if (group == node.group() || seal >= overdue) {
                continue;
            }
            if (seal != lateSeals[group]) {
                lateSeals[group] = seal;
                askAt[group] = node.now() + patience;
            }
            if (node.timers().isDue(Math.max(askAt[group], nextAt))) {
                due.add(group);
            }
        }
        for (int left = GROUPS_AT_ONCE; left > 0 && !due.isEmpty(); left--) {
            int group = due.remove(node.host().random().nextInt(due.size()));
            horizon.ask(group, new Ask(node.self(), Ask.Kind.SEAL, overdue, 0), true);
            nextAt = node.now() + patience;
            node.timers().wakeAt(nextAt);
        }
    }
}
