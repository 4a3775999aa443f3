package dev.stillframe.server.routes;

import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.function.Function;

/**
 * CORS: lets a web page whose origin a key lists send requests, and read every reply, even a refusal of its token. That gives the page
 * no right, since no cookie counts here.
 */
final class CrossOrigin {
    private static final Reply PREFLIGHT = Reply.OK.withHeaders(Map.of(
            "access-control-allow-methods", "GET, POST",
            // The star does not cover Authorization.
            "access-control-allow-headers", "authorization, *",
            "access-control-max-age", "7200"));

    private CrossOrigin() {}

    /** Keep-Alive is not exposed, since a page cannot choose its connection, and so can use no ticket. */
    static Map<String, String> headersFor(String listedOrigin) {
        return Map.of(
                "access-control-allow-origin", listedOrigin,
                "access-control-expose-headers", "stillframe-verdict, stillframe-obeyed, traceparent",
                "vary", "origin");
    }

    static Route around(Function<HttpRequest, Route> router, HttpRequest head, Access access) {
        if (!head.headers().contains(HttpHeaderNames.ORIGIN)) {
            return router.apply(head);
        }
        Map<String, String> headers = access.crossOrigin(head.headers());
        if (head.method().equals(HttpMethod.OPTIONS)) {
            if (headers.isEmpty()) {
                throw Access.forbidden("no client key lists this page's origin: add it to a key's origins");
            }
            return Route.withSmallBody((_, done) -> done.accept(PREFLIGHT)).withHeaders(headers);
        }
        try {
            return router.apply(head).withHeaders(headers);
        } catch (Refusal e) {
            throw e.withHeaders(headers);
        }
    }
}
