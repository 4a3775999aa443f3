package dev.stillframe.server.routes;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Particulars;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.HttpLane;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Map;

/** Turns a request to watch one read, or a list of them, into a stream on its lane. */
final class WatchRoute {
    static final String PATH = "/v1/watch";

    private final Shared shared;
    private final HttpLane lane;

    WatchRoute(Shared shared, HttpLane lane) {
        this.shared = shared;
        this.lane = lane;
    }

    static boolean serves(String path) {
        return path.equals(PATH) || path.startsWith(PATH + "/");
    }

    Route route(String path, Head head) {
        Principal who = shared.access.principal(head.headers());
        CallRoute.Target single = path.equals(PATH) ? null : CallRoute.Target.of(path.substring(PATH.length() + 1));
        String token = head.header(Particulars.TOKEN);
        int deadlineMs = CallRoute.deadlineMs(head.header(Particulars.DEADLINE));
        boolean fresh = CallRoute.isFreshWatch(head);
        boolean chunked = !head.version().equals(HttpVersion.HTTP_1_0);
        Route.Handler handler = (body, done) -> {
            List<WatchList.Item> items;
            try {
                items = single == null
                        ? WatchList.parse(body)
                        : List.of(new WatchList.Item(single.service(), single.method(), body));
            } catch (Refusal e) {
                done.accept(e.reply());
                return;
            }
            List<Request> reads =
                    items.stream().map(item -> readOf(item, deadlineMs, who)).toList();
            var request = new WatchRequest(reads, token == null || token.isEmpty() ? null : token, fresh);
            new WatchClient(shared, who, request, single == null, chunked, done).open(lane);
        };
        TraceContext context = CallRoute.context(head.headers(), false);
        // It runs beside no other request, so that a connection never has two streams.
        return new Route(
                        (int) shared.limits.get(Limit.VALUE_BYTES),
                        shared.limits.describe(Limit.VALUE_BYTES),
                        handler,
                        1,
                        true)
                .withHeaders(context == null ? Map.of() : Map.of(CallRoute.TRACEPARENT.toString(), context.header()));
    }

    private static Request readOf(WatchList.Item item, int deadlineMs, Principal who) {
        return new Request(
                false,
                item.service(),
                item.method(),
                item.argument(),
                null,
                deadlineMs,
                Consistency.FRAME,
                null,
                false,
                false,
                who.caller(),
                who.key().admin());
    }
}
