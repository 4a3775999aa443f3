package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Particulars;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.http.Tickets;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request's head, read strictly. It notes what a route asks for while it is made, and {@link #route} refuses every other parameter,
 * and every other header of Stillframe's own. So a route declares nothing, and cannot ignore anything. Each mistake is a {@link Refusal}.
 */
final class Head {
    private static final String OWN_HEADERS = "Stillframe-";

    private final HttpRequest request;
    private final String path;
    private final Map<String, List<String>> query;
    private final List<String> askedParameters = new ArrayList<>();
    private final List<AsciiString> askedHeaders = new ArrayList<>();

    private Head(HttpRequest request) {
        int mark = request.uri().indexOf('?');
        this.request = request;
        this.path = mark < 0 ? request.uri() : request.uri().substring(0, mark);
        try {
            this.query = mark < 0 ? Map.of() : new QueryStringDecoder(request.uri()).parameters();
        } catch (IllegalArgumentException _) {
            throw bad("the query has a malformed percent escape");
        }
    }

    /** The only way to a head. */
    static Route route(HttpRequest request, Function<Head, Route> router) {
        var head = new Head(request);
        // The connection and Access obey these on every path, and look only at the first of each.
        for (AsciiString name : List.of(HttpHeaderNames.HOST, Tickets.HEADER, Access.CLUSTER, Access.OPERATOR)) {
            head.header(name);
        }
        Route route = router.apply(head);
        head.refuseTheRest();
        return route;
    }

    private void refuseTheRest() {
        for (String name : query.keySet()) {
            if (!askedParameters.contains(name)) {
                throw bad(path + " has no parameter '" + name + "'. It takes "
                        + (askedParameters.isEmpty() ? "none" : String.join(", ", askedParameters)));
            }
        }
        for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers().iteratorCharSequence(); all.hasNext(); ) {
            CharSequence name = all.next().getKey();
            boolean own = AsciiString.regionMatchesAscii(name, true, 0, OWN_HEADERS, 0, OWN_HEADERS.length())
                    || Particulars.IDEMPOTENCY_KEY.contentEqualsIgnoreCase(name);
            if (own && !wasAsked(name)) {
                throw bad(path + " does not take the header " + name);
            }
        }
    }

    private boolean wasAsked(CharSequence header) {
        for (AsciiString asked : askedHeaders) {
            if (asked.contentEqualsIgnoreCase(header)) {
                return true;
            }
        }
        return false;
    }

    /** Without its query. */
    String path() {
        return path;
    }

    HttpMethod method() {
        return request.method();
    }

    HttpVersion version() {
        return request.protocolVersion();
    }

    /** For the headers that are HTTP's own. One of Stillframe's counts as obeyed only through {@link #header}. */
    HttpHeaders headers() {
        return request.headers();
    }

    @Nullable
    String header(AsciiString name) {
        if (!headers().contains(name)) {
            return null;
        }
        askedHeaders.add(name);
        Iterator<String> values = headers().valueStringIterator(name);
        String value = values.next();
        if (values.hasNext()) {
            throw bad(name + " must be given once");
        }
        return value;
    }

    Route get(Route.Handler handler) {
        if (!method().equals(HttpMethod.GET) && !method().equals(HttpMethod.HEAD)) {
            throw Refusal.wrongMethod("GET, HEAD", "this path takes GET, not " + method());
        }
        return Route.withNoBody(handler);
    }

    Route post(Route route) {
        if (!method().equals(HttpMethod.POST)) {
            throw Refusal.wrongMethod("POST", "this path takes POST, not " + method());
        }
        return route;
    }

    /** One that must be given. */
    long parameter(String name, long min, long max) {
        String text = text(name);
        if (text == null) {
            throw bad(path + " needs the parameter " + name);
        }
        return number(name, text, min, max);
    }

    long parameter(String name, long min, long max, long ifAbsent) {
        String text = text(name);
        return text == null ? ifAbsent : number(name, text, min, max);
    }

    @Nullable
    String text(String name) {
        List<String> values = texts(name);
        if (values.size() > 1) {
            throw bad(name + " must be given once");
        }
        return values.isEmpty() ? null : values.getFirst();
    }

    /** Of a parameter that may be repeated. */
    List<String> texts(String name) {
        askedParameters.add(name);
        return query.getOrDefault(name, List.of());
    }

    static long number(String name, String text, long min, long max) {
        try {
            long value = Long.parseLong(text);
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Refused below, in the same words.
        }
        throw bad(name + " must be a whole number from " + min + " to " + max + ", not '" + text + "'");
    }

    private static Refusal bad(String message) {
        return new Refusal(Code.BAD_REQUEST, message);
    }
}
