package dev.stillframe.core.updates.lead;

import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.submit.Forward;

/** One forwarded command, and the way back to the node that sent it. */
public record Ticket(Forward forward, Route route, long deadlineAt) {
    public Identity.Attempt attempt() {
        return forward.attempt();
    }
}
