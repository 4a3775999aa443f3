package dev.stillframe.simulator.run;

import dev.stillframe.history.Circumstance;
import dev.stillframe.history.Span;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/**
 * Slows processors for a while, so that nodes are saturated or starved and pools take more runners. A turn stays far
 * shorter than any timeout, so a slowed node still counts toward its group's majority, and owes its answers.
 */
final class Throttles {
    private static final int MOST_TURN_MICROS = 3_000;

    /** How long a node may keep the slow pace that it took on. */
    private static final long RECOVERY_MICROS = 1_500_000;

    /** A round at the slowest pace, and the paces and turns before and after it. */
    private static final long LATE_MICROS = 25_000;

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final List<Circumstance> circumstances = new ArrayList<>();
    private boolean stopped;

    Throttles(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    void start() {
        if (stopped) {
            return;
        }
        long fromMicros = cluster.timeline().nowMicros();
        long lengthMicros = dice.duration(500, 3_000);
        Span span = new Span(fromMicros, fromMicros + lengthMicros + RECOVERY_MICROS);
        int nodes = cluster.machines().size();
        for (Machine machine : dice.some(cluster.machines(), dice.oneOf(1, nodes / 2, nodes))) {
            int turnMicros = dice.between(MOST_TURN_MICROS / 6, MOST_TURN_MICROS);
            int waitMicros = dice.chance(0.4) ? turnMicros * 3 / 4 : 0;
            cluster.trace()
                    .note(() -> "%s takes %d µs for a turn, and waits for %d of them"
                            .formatted(machine.name(), turnMicros, waitMicros));
            machine.processor().slowTo(turnMicros - waitMicros, waitMicros);
            // The seats of a shared node have one processor.
            machine.housemates()
                    .forEach(seat -> circumstances.add(new Circumstance.Overwork(seat.name(), LATE_MICROS, span)));
        }
        cluster.timeline().after(lengthMicros, () -> {
            restore();
            start();
        });
    }

    void stop() {
        stopped = true;
        restore();
    }

    List<Circumstance> circumstances() {
        return List.copyOf(circumstances);
    }

    private void restore() {
        cluster.machines().forEach(machine -> machine.processor().slowTo(0, 0));
    }
}
