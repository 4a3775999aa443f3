package dev.stillframe.core.across.backup;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;

/**
 * One row, from whose block on a group runs no update, message or timer, ever again. Only a restore deletes it. So a backup
 * in which every group has the row holds all that its cluster will ever have acknowledged, whenever each group stopped.
 */
public final class FinalStop {
    private static final byte[] KEY = StateKeys.Space.RETIRED.key().u8(3).toBytes();

    private FinalStop() {}

    public static boolean isIn(Rows state) {
        return state.get(KEY) != null;
    }

    /** Doing it again changes nothing. */
    public static Answer put(WritableRows state) {
        state.put(KEY, new byte[] {1});
        return new Answer(Json.object(out -> out.writeBooleanField("stopped", true)));
    }

    public static Failure refusalOf(int group) {
        return new Failure(
                Code.STOPPED,
                Topology.groupName(group) + " has stopped for good, for `stillframe backup --final`. Send this to the"
                        + " cluster that is restored from that backup");
    }

    static void forget(WritableRows state) {
        state.delete(KEY);
    }
}
