package dev.stillframe.core.updates.lead;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Refusal;

/** An operator's command that one block can answer. */
public record RequestJob(Ticket ticket, Work work) implements Job {
    /** Changes nothing if it refuses. */
    @FunctionalInterface
    public interface Work {
        Answer in(BlockBuilder cut) throws Refusal;
    }

    @Override
    public boolean attempt(BlockBuilder cut) {
        try {
            cut.reply(ticket, work.in(cut));
        } catch (Refusal e) {
            cut.refuse(ticket, e.failure());
        }
        return true;
    }
}
