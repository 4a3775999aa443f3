package dev.stillframe.core.across.backup;

import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;

/**
 * One row, from whose block on a group runs no update, message or timer, ever again. Only a restore deletes it. So a backup
 * in which every group has the row holds all that its cluster will ever have acknowledged, whenever each group stopped.
 */
public final class FinalStop {
    private static final byte[] KEY = PlatformRow.FINAL_STOP.key().toBytes();

    private FinalStop() {}

    public static boolean isIn(Rows state) {
        return state.get(KEY) != null;
    }

    /**
     * Doing it again changes nothing. It never falls between the rounds of a deployment or a drop: a stopped group could not
     * finish that, and a group that has lost its majority may have to agree with it before it can be backed up.
     */
    public static Answer put(WritableRows state, long stamp) throws Refusal {
        if (Reservation.inForce(state, stamp) != null) {
            throw new Refusal(Code.UNAVAILABLE, "a `deploy` or `drop` is under way; try again when that is done");
        }
        state.put(KEY, new byte[] {1});
        announce(state);
        return new Answer(Json.object(out -> out.writeBooleanField("stopped", true)));
    }

    /** Puts the stop where reads see it. A group that stopped under cluster version 5 has yet to. */
    public static void announce(WritableRows state) {
        Deployment before = Deployment.of(state.get(Deployment.key()));
        if (!before.stopped()) {
            state.put(Deployment.key(), before.stopped(true).toBytes());
        }
    }
}
