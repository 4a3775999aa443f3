package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.runtime.node.Node;

/** Whether some command waits at this leader for its group's reservation. The holder hears that, and then cuts its rehearsal short. */
public final class Queueing {
    private static final long RECENT_MICROS = 500_000;

    private final Node node;
    private long untilAt;

    public Queueing(Node node) {
        this.node = node;
    }

    void noteWaiter() {
        untilAt = node.now() + RECENT_MICROS;
    }

    boolean hasWaiter() {
        return node.now() < untilAt;
    }
}
