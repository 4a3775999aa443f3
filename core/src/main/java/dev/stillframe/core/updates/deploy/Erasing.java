package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Sweep;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One group's part in the {@code --erase} of a deployment. Nothing is erased before the block that activates the release. */
public final class Erasing {
    private Erasing() {}

    /** The names that stand for a field which some version on this group's record has had. */
    static List<String> knownAmong(List<String> names, Rows state, @Nullable Placement deployed, Placement next) {
        return named(names, state, deployed, next).names();
    }

    /**
     * For an activation: gives up the named fields, and forgets the erased ones that the release has again.
     *
     * @param agreed the stamp at which the last group agreed to the deployment
     */
    static void activate(
            WritableRows state, @Nullable Placement deployed, Placement next, List<String> names, long agreed) {
        boolean repeated = deployed != null && deployed.release().equals(next.release());
        if (repeated && names.isEmpty()) {
            return;
        }
        String application = next.release().application();
        Erasures standing = Erasures.of(state, application).standingUnder(next.program());
        Erasures added = named(names, state, deployed, next).by(agreed);
        standing.plus(added).store(state, application);
        // A table or a handler that returns may have left before the last sweep came to it.
        if (!added.isEmpty() || (deployed != null && standing.concernMoreOf(next.program(), deployed.program()))) {
            Sweep.begin(state);
        }
    }

    /** Answers once the group has no sweep under way. */
    public static Job awaitSweep(Ticket ticket, LongSupplier now) {
        return builder -> {
            if (!Sweep.isUnderWay(builder.run().state())) {
                builder.reply(ticket, new Answer(new byte[0]));
            } else if (ticket.deadlineAt() <= now.getAsLong()) {
                builder.refuse(ticket, new Failure(Code.UNAVAILABLE, "the group is still erasing"));
            } else {
                return false;
            }
            return true;
        };
    }

    private static Erasures named(List<String> names, Rows state, @Nullable Placement deployed, Placement next) {
        Program running = deployed == null ? null : deployed.program();
        return Erasures.named(names, next.program(), state, running);
    }
}
