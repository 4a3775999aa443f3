package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.backfill.Backfills;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Holdings;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;
import java.util.List;

/** The first round of a drop. It answers with a {@link Holdings}. */
public record ReserveJob(Ticket ticket, String holder, TurnWait turn) implements Job {
    @Override
    public boolean attempt(BlockBuilder builder) {
        try {
            if (!turn.isOver(builder)) {
                return false;
            }
            List<String> underWay = Rearrangements.of(builder.run().state());
            if (!underWay.isEmpty()) {
                throw new Refusal(Code.UNAVAILABLE, underWay.getFirst() + "; drop when that is done");
            }
            new Reservation(holder, builder.stamp() + Reservation.LEASE_MICROS, false, List.of())
                    .store(builder.writes());
            Holdings held = Holdings.of(builder.run().state());
            String name = Reservation.nameDroppedBy(holder);
            boolean remembered =
                    Backfills.remember(builder.run().state(), builder.run().catalog(), name)
                            || Condemned.tables(builder.run().state()).contains(name);
            builder.reply(ticket, new Answer((remembered ? held.withTable(name) : held).toBytes()));
        } catch (Refusal e) {
            builder.refuse(ticket, e.failure());
        }
        return true;
    }

    public static Answer end(BlockBuilder builder, String holder) {
        Reservation.end(builder.writes(), holder);
        return new Answer(new byte[0]);
    }
}
