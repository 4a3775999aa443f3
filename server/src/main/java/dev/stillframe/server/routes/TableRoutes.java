package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import io.netty.handler.codec.http.HttpRequest;

/** {@code /v1/tables/SERVICE/TABLE/rows} and {@code /changes}. The handlers run on the replica's thread. */
final class TableRoutes {
    static final String PATH = "/v1/tables/";

    private TableRoutes() {}

    static Route route(String path, HttpRequest head, ClientKey caller, ReplicaGuard replica) {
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
        String token = Heads.text(head, "token");
        String page = Heads.text(head, "page");
        return Heads.get(
                head,
                (_, done) -> replica.run(it -> {
                    if (parts[2].equals("rows")) {
                        it.exports().rows(parts[0], parts[1], token, page, response -> done.accept(Reply.of(response)));
                    } else {
                        it.exports().changes(parts[0], parts[1], token, response -> done.accept(Reply.of(response)));
                    }
                }));
    }
}
