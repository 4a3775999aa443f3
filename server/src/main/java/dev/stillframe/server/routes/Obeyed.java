package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Request;
import org.jspecify.annotations.Nullable;

/**
 * The header by which a reply repeats what its call asked for: the consistency, the end of the token and the idempotency key, with
 * commas between them. A client can then tell that a proxy has dropped one of those, or has answered with another call's reply.
 */
final class Obeyed {
    static final String HEADER = "stillframe-obeyed";

    /** These are part of a token's signature. */
    private static final int TOKEN_CHARS = 8;

    private Obeyed() {}

    static String of(Request request) {
        String consistency = request.update()
                ? "fresh"
                : switch (request.consistency()) {
                    case FRAME -> "frame";
                    case FRESH -> "fresh";
                    case REPLICATED -> "replicated";
                };
        String token = request.token();
        String end = token == null ? null : token.substring(Math.max(0, token.length() - TOKEN_CHARS));
        return consistency + "," + printable(end) + "," + printable(request.idempotencyKey());
    }

    private static String printable(@Nullable String text) {
        if (text == null) {
            return "";
        }
        for (int at = 0; at < text.length(); at++) {
            if (text.charAt(at) < ' ' || text.charAt(at) > '~') {
                return text.replaceAll("[^ -~]", "?");
            }
        }
        return text;
    }
}
