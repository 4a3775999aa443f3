package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.reads.export.Exports;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.server.http.Particulars;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import java.util.function.Consumer;

/** {@code /v1/tables/SERVICE/TABLE/rows} and {@code /changes}. The handlers run on the replica's thread. */
final class TableRoutes {
    static final String PATH = "/v1/tables/";

    private TableRoutes() {}

    static Route route(String path, Head head, ClientKey caller, ReplicaGuard replica) {
        String[] parts = path.substring(PATH.length()).split("/", -1);
        if (parts.length != 3 || !(parts[2].equals("rows") || parts[2].equals("changes"))) {
            throw new Refusal(
                    Code.NOT_FOUND,
                    "a table is read at " + PATH + "SERVICE/TABLE/rows, and followed at /changes beside it");
        }
        if (!caller.mayReadTables() || !caller.mayCall(parts[0])) {
            throw Access.forbidden(
                    "reading the tables of " + parts[0] + " needs a key that was made with --tables, or the admin key");
        }
        if (head.header(Particulars.TOKEN) != null) {
            // In a call it means "no older than". Here it would have to mean "exactly from".
            throw new Refusal(Code.BAD_REQUEST, "a table takes its token as ?token=, and not as " + Particulars.TOKEN);
        }
        String token = head.text("token");
        boolean rows = parts[2].equals("rows");
        String page = rows ? head.text("page") : null;
        return head.get((_, done) -> replica.run(it -> {
            Consumer<Response> answered = response -> done.accept(Route.adding(CallRoute.NO_STORE, Reply.of(response)));
            if (rows) {
                it.exports().rows(parts[0], parts[1], token, page, answered);
            } else {
                it.exports().changes(parts[0], parts[1], token, answered);
            }
        }));
    }

    /**
     * The request's deadline, or 0 unless that comes before the export's own. The export is not told, since it takes changes that
     * outlast its time for too many, and has their follower begin again.
     */
    static int earlyDeadlineMs(Head head) {
        int deadlineMs = CallRoute.deadlineMs(head.header(Particulars.DEADLINE));
        return deadlineMs < Exports.DEADLINE_MICROS / 1000 ? deadlineMs : 0;
    }
}
