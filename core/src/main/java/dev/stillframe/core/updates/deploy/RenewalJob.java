package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;

/**
 * Prolongs a reservation once a quarter of its lease has passed. It answers only then, which paces the node that asks, and says whether
 * another command is waiting.
 */
public record RenewalJob(Ticket ticket, String holder, Queueing queueing) implements Job {
    @Override
    public boolean attempt(BlockBuilder builder) {
        Reservation held = Reservation.heldBy(builder.run().state(), holder);
        if (held == null) {
            builder.refuse(ticket, new Failure(Code.UNAVAILABLE, "the reservation has ended"));
        } else if (held.untilStamp() - builder.stamp() > Reservation.LEASE_MICROS / 4 * 3) {
            return false;
        } else {
            held.renewedAt(builder.stamp()).store(builder.writes());
            builder.reply(
                    ticket, new Answer(new Encoder().bool(queueing.hasWaiter()).toBytes()));
        }
        return true;
    }
}
