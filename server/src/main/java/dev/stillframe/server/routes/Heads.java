package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Route;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the method and the numbers in a request's head, and throws a {@link Refusal} if they are wrong. */
final class Heads {
    private Heads() {}

    static Route get(HttpRequest head, Route.Handler handler) {
        if (!head.method().equals(HttpMethod.GET) && !head.method().equals(HttpMethod.HEAD)) {
            throw Refusal.wrongMethod("GET, HEAD", "this path takes GET, not " + head.method());
        }
        return Route.withSmallBody(handler);
    }

    static Route post(HttpRequest head, Route route) {
        if (!head.method().equals(HttpMethod.POST)) {
            throw Refusal.wrongMethod("POST", "this path takes POST, not " + head.method());
        }
        return route;
    }

    /** A missing parameter has its least value. */
    static long parameter(HttpRequest head, String name, long min, long max) {
        return parameter(head, name, min, max, min);
    }

    static long parameter(HttpRequest head, String name, long min, long max, long ifAbsent) {
        String text = text(head, name);
        return text == null ? ifAbsent : number(name, text, min, max);
    }

    static @Nullable String text(HttpRequest head, String name) {
        List<String> values = texts(head, name);
        return values.isEmpty() ? null : values.getLast();
    }

    /** Of a parameter that may be repeated. */
    static List<String> texts(HttpRequest head, String name) {
        try {
            return new QueryStringDecoder(head.uri()).parameters().getOrDefault(name, List.of());
        } catch (IllegalArgumentException _) {
            throw new Refusal(Code.BAD_REQUEST, "the query has a malformed percent escape");
        }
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
        throw new Refusal(
                Code.BAD_REQUEST, name + " must be a whole number from " + min + " to " + max + ", not '" + text + "'");
    }
}
