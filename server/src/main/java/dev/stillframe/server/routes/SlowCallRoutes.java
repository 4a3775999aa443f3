package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.HttpLane;
import dev.stillframe.server.lane.SlowCalls;
import java.util.function.Consumer;

/** {@code /v1/admin/calls}, and {@code /trace} below it. They stay on the lane, so they answer while the replica's thread is slow. */
final class SlowCallRoutes {
    static final String PATH = "/v1/admin/calls";

    private SlowCallRoutes() {}

    static Route route(Head head, HttpLane lane) {
        if (head.path().equals(PATH)) {
            return head.get(
                    (_, done) -> done.accept(Reply.json(lane.stats().methods().report(SlowCalls.MOST_CALLS))));
        }
        if (!head.path().equals(PATH + "/trace")) {
            throw Routes.notFound(head.path());
        }
        long id = head.parameter("id", 1, Long.MAX_VALUE);
        return head.post(Route.withNoBody((_, done) -> trace(id, lane, done)));
    }

    /** No read is traced unless someone asks, since that would take it out of compiled code. */
    private static void trace(long id, HttpLane lane, Consumer<Reply> done) {
        SlowCalls slow = lane.stats().methods().slow();
        Request again = slow.again(id);
        if (again == null) {
            done.accept(Reply.failure(Code.NOT_FOUND, "this node keeps no read with that id that it can run again"));
            return;
        }
        lane.read(again, response -> {
            slow.traced(id, response);
            String trace = response.trace();
            done.accept(trace == null ? Reply.of(response) : Reply.json("{\"trace\":" + trace + "}"));
        });
    }
}
