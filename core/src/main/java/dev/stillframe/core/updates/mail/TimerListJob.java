package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;
import java.util.List;

/** Lists or cancels one page of timers. */
record TimerListJob(Ticket ticket, Triage triage) implements Job {
    @Override
    public boolean attempt(BlockBuilder builder) {
        try {
            return answer(builder, TimerQuery.parse(triage.name()));
        } catch (Refusal e) {
            builder.refuse(ticket, e.failure());
            return true;
        }
    }

    private boolean answer(BlockBuilder builder, TimerQuery query) throws Refusal {
        Rows state = builder.run().state();
        Catalog catalog = builder.run().catalog();
        boolean cancels = triage.verb() == Triage.Verb.CANCEL_TIMERS;
        List<String> shards = query.shards(state, catalog).stream()
                .filter(shard -> !Move.isPartial(state, shard))
                .toList();
        if (cancels && shards.stream().anyMatch(shard -> Move.isPaused(state, shard))) {
            throw new Refusal(Code.UNAVAILABLE, "a shard with timers is being handed over: try again");
        }
        TimerQuery.Page page = query.page(state, catalog, shards);
        if (cancels) {
            page.timers()
                    .forEach(timer ->
                            Timer.cancel(builder.writes(), timer.channel().from(), timer.id()));
        }
        builder.reply(ticket, page.toAnswer(state, catalog, !cancels));
        return true;
    }
}
