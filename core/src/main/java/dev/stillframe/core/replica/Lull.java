package dev.stillframe.core.replica;

import dev.stillframe.core.runtime.node.Node;

/**
 * Says when a turn may leave out the protocols that serve calls. Most followers get no calls, and asking each of those
 * whether it has work would be an eighth of what their turns cost.
 */
final class Lull {
    /** Their chores are seldom, and need no turn at a set time. */
    private static final long LONGEST_MICROS = 500_000;

    private final Node node;
    private final Protocols protocols;
    private long untilMicros;

    Lull(Node node, Protocols protocols) {
        this.node = node;
        this.protocols = protocols;
    }

    boolean lasts() {
        return node.now() < untilMicros && isBystander();
    }

    /** Hears of any event that may concern them. */
    void end() {
        untilMicros = 0;
    }

    /** Call it after a turn that left nothing out. */
    void begin() {
        if (isBystander() && protocols.updates.count() == 0 && protocols.reads.count() == 0) {
            untilMicros = node.now() + LONGEST_MICROS;
        }
    }

    private boolean isBystander() {
        Voter voter = protocols.voter;
        return voter != null
                && !voter.replication.raft.isLeader()
                && !node.settings().isReader()
                && !protocols.frames.isInDemand();
    }
}
