package dev.stillframe.core.updates.propose;

import dev.stillframe.core.group.catalog.Holdings;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.List;

/** The first round of a drop. It answers with a {@link Holdings}. */
record ReserveJob(Ticket ticket, String holder, TurnWait turn) implements Job {
    @Override
    public boolean attempt(Cut cut) {
        try {
            if (!turn.isOver(cut)) {
                return false;
            }
            List<String> underWay = Rearrangements.of(cut.run().state());
            if (!underWay.isEmpty()) {
                throw new Refusal(Code.UNAVAILABLE, underWay.getFirst() + "; drop when that is done");
            }
            new Reservation(holder, cut.stamp() + Reservation.LEASE_MICROS, false, List.of()).store(cut.writes());
            cut.reply(ticket, new Answer(Holdings.of(cut.run().state()).toBytes()));
        } catch (Refusal e) {
            cut.refuse(ticket, e.failure());
        }
        return true;
    }

    static Answer end(Cut cut, String holder) {
        Reservation.end(cut.writes(), holder);
        return new Answer(new byte[0]);
    }
}
