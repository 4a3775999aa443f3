package dev.stillframe.core.updates.lead;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Refusal;

/** An operator's command that one block can answer. */
public record RequestJob(Ticket ticket, Work work) implements Job {
    /** Changes nothing if it refuses. */
    @FunctionalInterface
    public interface Work {
        Answer in(BlockBuilder builder) throws Refusal;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        try {
            builder.reply(ticket, work.in(builder));
        } catch (Refusal e) {
            builder.refuse(ticket, e.failure());
        }
        return true;
    }
}
