package dev.stillframe.server.routes;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Particulars;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.HttpLane;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;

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

    Route route(String path, HttpRequest head) {
        HttpHeaders headers = head.headers();
        Principal who = shared.access.principal(headers);
        CallRoute.Target single = path.equals(PATH) ? null : CallRoute.Target.of(path.substring(PATH.length() + 1));
        String token = CallRoute.single(headers, Particulars.TOKEN);
        int deadlineMs = CallRoute.deadlineMs(CallRoute.single(headers, Particulars.DEADLINE));
        boolean fresh = CallRoute.isFreshWatch(headers);
        boolean chunked = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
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
        // It runs beside no other request, so that a connection never has two streams.
        return new Route(
                (int) shared.limits.get(Limit.VALUE_BYTES),
                shared.limits.describe(Limit.VALUE_BYTES),
                handler,
                1,
                true);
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
