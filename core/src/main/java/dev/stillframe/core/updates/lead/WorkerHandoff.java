package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.thread.Owner;
import java.util.ArrayDeque;

/**
 * A leader's jobs, and all that they keep, belong to the service worker while an open block runs there. Whatever would touch them
 * meanwhile waits here. That is only what has arrived during one run, which has a limit of time.
 */
public final class WorkerHandoff {
    private final Owner owner = Owner.current();
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private boolean lent;

    public boolean isLent() {
        return lent;
    }

    public int waitingCount() {
        return waiting.size();
    }

    /** Runs something now if the replica's thread has the jobs, or else as soon as it does. */
    public void pass(Runnable action) {
        owner.check();
        if (lent) {
            waiting.add(action);
        } else {
            action.run();
        }
    }

    public void lend() {
        lent = true;
    }

    public void takeBack() {
        lent = false;
        for (Runnable next = waiting.poll(); next != null; next = waiting.poll()) {
            next.run();
        }
    }
}
