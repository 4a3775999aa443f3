package dev.stillframe.core.updates.lead;

import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.submit.Forward;
import org.jspecify.annotations.Nullable;

/** One forwarded command, and the way back to the node that sent it. */
public final class Ticket {
    private final Forward forward;
    private final Route route;
    private final long deadlineAt;

    /** What all copies of its command share, once it has been {@linkplain Replies#take taken}. */
    Replies.@Nullable Taken taken;

    public Ticket(Forward forward, Route route, long deadlineAt) {
        this.forward = forward;
        this.route = route;
        this.deadlineAt = deadlineAt;
    }

    public Forward forward() {
        return forward;
    }

    public Route route() {
        return route;
    }

    public long deadlineAt() {
        return deadlineAt;
    }

    public Identity.Attempt attempt() {
        return forward.attempt();
    }
}
