package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * For how long each process has left the first group's leader unanswered. It asks only in a cluster that has spares, and seldom. Silence is
 * counted in rounds, so a leader that was paused takes nobody for lost. Every replica of that group keeps the count, for when it leads.
 */
public final class Silences {
    private static final int ROUNDS = 30;
    private static final long LEAST_ROUND_MICROS = 200_000;
    private static final long LONGEST_ROUND_MICROS = 10_000_000;

    /** After so long with no leader's count, a process may have come and gone unseen. */
    private static final long GAP_MICROS = 5_000_000;

    private final Node node;
    private final Map<Integer, Integer> missedRounds = new TreeMap<>();
    private final BitSet everHeard = new BitSet();
    private long countedAt = Long.MIN_VALUE / 2;

    /** Whether this leader began the present round with no count, and has asked its siblings for theirs. */
    private boolean inheriting;

    private long nextRoundAt;

    public Silences(Node node) {
        this.node = node;
    }

    public void receive(ControlNote.Silent count, boolean leading) {
        if (!leading) {
            missedRounds.clear();
            missedRounds.putAll(count.missedRounds());
            countedAt = node.now();
            nextRoundAt = countedAt + roundMicros();
        } else if (inheriting) {
            count.missedRounds()
                    .forEach((process, rounds) ->
                            missedRounds.computeIfPresent(process, (_, own) -> Math.max(own, rounds)));
        }
    }

    /** @param brokenDown whether this process's replicas do not all do their work, or have yet to prove it, so that it must count as silent */
    public void receive(int from, ControlNote.Ping ping, boolean brokenDown) {
        if (ping.answer()) {
            missedRounds.remove(from);
            hasStarted(from);
            return;
        }
        if (!brokenDown) {
            node.send(from, new ControlNote.Ping(true));
        }
        if (!missedRounds.isEmpty() && isRecent() && node.topology().areSiblings(from, node.self())) {
            node.send(from, new ControlNote.Silent(Map.copyOf(missedRounds)));
        }
    }

    /** Only the answer to a ping ends a silence, since a process that may soon fail again answers the roll call too. */
    void hasStarted(int seat) {
        everHeard.set(seat);
    }

    /** For the leader. */
    void turn() {
        if (node.now() < nextRoundAt) {
            return;
        }
        Topology now = node.topology();
        boolean watching = Change.groupOf(now) == node.group() && !now.spares().isEmpty();
        inheriting = !isRecent();
        if (!watching || inheriting) {
            missedRounds.clear();
        }
        countedAt = node.now();
        nextRoundAt = countedAt + roundMicros();
        if (watching) {
            node.timers().wakeAt(nextRoundAt);
            missedRounds.keySet().retainAll(now.processes());
            ControlNote count =
                    inheriting ? new ControlNote.Ping(false) : new ControlNote.Silent(Map.copyOf(missedRounds));
            now.nodesOf(node.group()).stream()
                    .filter(sibling -> sibling != node.self())
                    .forEach(sibling -> node.send(sibling, count));
            for (int process : now.processes()) {
                missedRounds.merge(process, 1, Integer::sum);
                node.send(process, new ControlNote.Ping(false));
            }
        }
    }

    /** The last question may still be on its way. */
    long micros(int process) {
        return Math.max(0, missedRounds.getOrDefault(process, 0) - 1) * roundMicros();
    }

    boolean isOverdue(int process) {
        return micros(process) >= Math.max(roundMicros(), node.limits().micros(Limit.REPAIR_AFTER_MS));
    }

    /** Whether this very process is due for a repair. */
    public boolean isOwnOverdue() {
        return !missedRounds.isEmpty()
                && isRecent()
                && isOverdue(node.topology().holderOf(node.self()));
    }

    /** The processes that are due for a repair, the longest silent first. One that no group needs yet may only be waiting to be started. */
    List<Integer> overdue() {
        Topology now = node.topology();
        return missedRounds.keySet().stream()
                .filter(process -> isOverdue(process) && now.processes().contains(process) && !now.isSpare(process))
                .filter(process -> everHeard.get(process) || !now.awaitsVotes(process))
                .sorted(Comparator.comparingLong(this::micros).reversed())
                .toList();
    }

    private boolean isRecent() {
        return node.now() - countedAt <= 2 * roundMicros() + GAP_MICROS;
    }

    private long roundMicros() {
        return Math.clamp(
                node.limits().micros(Limit.REPAIR_AFTER_MS) / ROUNDS, LEAST_ROUND_MICROS, LONGEST_ROUND_MICROS);
    }
}
