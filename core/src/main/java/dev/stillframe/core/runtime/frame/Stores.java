package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;

/**
 * When a leader stores its own stamps. Any node's round will do, and bulletins tell of it, so a leader begins one only for
 * what is unlikely to be stored in time by its hub.
 */
final class Stores {
    private static final long NEVER = EraSearch.NEVER;

    /** How long a seal that reads wait for is left to the hub. */
    private static final long WANTED_MICROS = 2_000;

    /** The same for one that only marks time. A hub waits a tenth of it. */
    private static final long IDLE_MICROS = 100_000;

    private record Seal(long stamp, long atMicros, boolean awaited) {}

    private final Node node;
    private final Horizon horizon;
    private final OrderGate gate;
    private final ArrayDeque<Seal> unstored = new ArrayDeque<>();
    private long sealed;
    private long raised;
    private long spell;

    Stores(Node node, Horizon horizon, OrderGate gate) {
        this.node = node;
        this.horizon = horizon;
        this.gate = gate;
    }

    /** {@code needed} is the newest stamp that this leader's own work waits for. */
    void note(long ownSeal, long needed) {
        if (ownSeal > sealed) {
            if (needed > sealed && needed < ownSeal) {
                unstored.add(new Seal(needed, node.now(), true));
            }
            unstored.add(new Seal(ownSeal, node.now(), needed >= ownSeal));
            sealed = ownSeal;
        }
        while (!unstored.isEmpty() && gate.mayRelease(unstored.element().stamp())) {
            Seal seal = unstored.remove();
            node.counters().add(Counter.HELD_MICROS, seal.awaited() ? node.now() - seal.atMicros() : 0);
        }
    }

    /** Since when a seal has waited to be stored, or {@link EraSearch#NEVER}. */
    long heldSince() {
        return unstored.isEmpty() ? NEVER : unstored.element().atMicros();
    }

    /** {@code held} is the newest certified stamp for which a reply waits. */
    void turn(long needed, long held, boolean isHub) {
        if (!gate.isIn()) {
            return;
        }
        raised = Math.max(spell == gate.spell() ? raised : 0, horizon.eras.stored());
        spell = gate.spell();

        boolean wanted = horizon.table.wanted() > raised;
        // In a crowd all groups cut at each tick, so one round stores that for a whole section.
        boolean leftToHub = horizon.isCrowded() && needed % horizon.blockIntervalMicros() == 0;
        long stamp = leftToHub ? held : needed;
        if (isHub && wanted) {
            stamp = Math.max(stamp, gate.lastStamp());
        }

        long patience = wanted ? WANTED_MICROS : isHub ? IDLE_MICROS / 10 : IDLE_MICROS;
        for (Seal seal : unstored) {
            if (seal.stamp() > raised && node.timers().isDue(seal.atMicros() + patience)) {
                stamp = Math.max(stamp, sealed);
            }
        }

        if (stamp > raised) {
            raised = stamp;
            gate.raise(stamp, (_, _) -> {});
        }
    }
}
