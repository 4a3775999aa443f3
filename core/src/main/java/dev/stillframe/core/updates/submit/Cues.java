package dev.stillframe.core.updates.submit;

import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.read.Cue;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Holds a node's deployments between their two rounds, while busy readers rehearse the release and the other nodes load it. Nothing but
 * speed depends on that, so every wait is bounded, and a node that is silent is not waited for. Where no reader is busy, it costs one round
 * trip.
 */
public final class Cues {
    /** Nodes keep the last few releases loaded, with their compiled code, so a rollback seldom needs even this. */
    static final long LONGEST_FOR_ROLLBACK_MICROS = 3_500_000;

    private static final long SILENCE_MICROS = 3 * Cue.REPEAT_MICROS;

    private static final class Wait {
        final Release release;
        final long untilAt;
        final BooleanSupplier isHurried;
        final Runnable then;

        /** The nodes that are not done, and when each was last heard. */
        final Map<Integer, Long> heardAt = new TreeMap<>();

        boolean cuesAll;
        long repeatAt;

        Wait(Release release, long untilAt, BooleanSupplier isHurried, Runnable then) {
            this.release = release;
            this.untilAt = untilAt;
            this.isHurried = isHurried;
            this.then = then;
        }
    }

    private final Node node;
    private final List<Wait> waits = new ArrayList<>();

    public Cues(Node node) {
        this.node = node;
    }

    /** {@code isHurried} says whether some other command waits for this deployment to end. */
    void await(Release release, boolean rollback, BooleanSupplier isHurried, Runnable then) {
        long untilAt = node.now() + (rollback ? LONGEST_FOR_ROLLBACK_MICROS : Cue.LONGEST_MICROS);
        var wait = new Wait(release, untilAt, isHurried, then);
        node.topology().readers().forEach(reader -> wait.heardAt.put(reader, node.now()));
        if (isOver(wait)) {
            then.run();
        } else {
            waits.add(wait);
        }
    }

    public void receive(int from, Cue answer) {
        for (Wait wait : waits) {
            if (!wait.release.equals(answer.release()) || !wait.heardAt.containsKey(from)) {
                continue;
            }
            if (answer.kind() == Cue.Kind.DONE) {
                wait.heardAt.remove(from);
            } else if (wait.cuesAll) {
                wait.heardAt.put(from, node.now());
            } else {
                wait.cuesAll = true;
                wait.repeatAt = node.now();
                node.topology().nodeNumbers().forEach(peer -> wait.heardAt.put(peer, node.now()));
            }
        }
    }

    public void turn() {
        if (!waits.isEmpty()) {
            List<Wait> over = waits.stream().filter(this::isOver).toList();
            waits.removeAll(over);
            over.forEach(wait -> wait.then.run());
        }
    }

    /** If it is not, it repeats its cue when that is due. A node that was silent for a moment is waited for again. */
    private boolean isOver(Wait wait) {
        wait.heardAt.keySet().removeIf(peer -> !node.topology().hasNode(peer));
        if (wait.heardAt.values().stream().allMatch(at -> node.now() - at >= SILENCE_MICROS)
                || node.timers().isDue(wait.untilAt)
                || wait.isHurried.getAsBoolean()) {
            return true;
        }
        if (node.now() >= wait.repeatAt) {
            wait.repeatAt = node.now() + Cue.REPEAT_MICROS;
            var cue = new Cue(wait.release, wait.cuesAll ? Cue.Kind.LOAD : Cue.Kind.REHEARSE);
            wait.heardAt.keySet().forEach(peer -> node.send(peer, cue));
        }
        node.timers().wakeAt(wait.repeatAt);
        return false;
    }
}
