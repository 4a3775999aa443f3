package dev.stillframe.core.replica;

import dev.stillframe.core.runtime.node.Node;
import java.util.Set;
import java.util.TreeSet;

/**
 * A leader's time runs with its monotonic clock, and a leap of that looks like a stall. So after a stall it cuts no block
 * until the voters have told their clocks again, or it has waited long enough. A suspension is a stall that only the wall clock shows.
 */
final class ClockRecheck {
    /** An idle leader has a turn in each quarter of a second. */
    private static final long STALL_MICROS = 300_000;

    private final Node node;
    private final long patienceMicros;
    private final Set<Integer> unheard = new TreeSet<>();
    private boolean underWay;
    private long turnAt;
    private long turnWallMicros;
    private long beganAt;

    ClockRecheck(Node node, long patienceMicros) {
        this.node = node;
        this.patienceMicros = patienceMicros;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Returns whether it has stalled, and then begins to wait for these nodes. The turn that ends one wait begins none, however late it is. */
    boolean turn(Set<Integer> voters) {
        long wallMicros = node.host().wallMicros();
        boolean begins = !underWay && Math.max(node.now() - turnAt, wallMicros - turnWallMicros) > STALL_MICROS;
        turnAt = node.now();
        turnWallMicros = wallMicros;
        if (begins) {
            beganAt = node.now();
            unheard.clear();
            unheard.addAll(voters);
            unheard.remove(node.self());
        }
        underWay = (begins || underWay) && !unheard.isEmpty() && !node.timers().isDue(beganAt + patienceMicros);
        return begins;
    }

    void heard(int voter, long askedAt) {
        if (askedAt >= beganAt) {
            unheard.remove(voter);
        }
    }
}
