package dev.stillframe.core.updates.propose;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Refusal;

/** An operator's command that one block can answer. */
record RequestJob(Ticket ticket, Work work) implements Job {
    /** Changes nothing if it refuses. */
    @FunctionalInterface
    interface Work {
        Answer in(Cut cut) throws Refusal;
    }

    @Override
    public boolean attempt(Cut cut) {
        try {
            cut.reply(ticket, work.in(cut));
        } catch (Refusal e) {
            cut.refuse(ticket, e.failure());
        }
        return true;
    }
}
