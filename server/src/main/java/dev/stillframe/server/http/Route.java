package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What to do with a request once its body is here.
 *
 * @param bodyLimit {@code maxBodyBytes}, as a refusal names it
 * @param sideBySide the request waits while its connection has this many running. With 1, no other begins while it runs
 * @param reads whether it changes nothing, though it is a POST
 * @param repeat null unless heads of the same form may skip the parser and the router
 * @param headers what any reply to it bears, even one that its handler did not make
 */
public record Route(
        int maxBodyBytes,
        String bodyLimit,
        Handler handler,
        int sideBySide,
        boolean reads,
        @Nullable Repeat repeat,
        Map<String, String> headers) {
    /** Too few to fill any of a node's queues for reads or reports, so that no one connection gets others refused. */
    public static final int FEW = 16;

    private static final Pattern NOTHING = Pattern.compile("\\s*+(\\{\\s*+})?\\s*+");

    public Route(int maxBodyBytes, String bodyLimit, Handler handler) {
        this(maxBodyBytes, bodyLimit, handler, FEW, false);
    }

    public Route(int maxBodyBytes, String bodyLimit, Handler handler, int sideBySide, boolean reads) {
        this(maxBodyBytes, bodyLimit, handler, sideBySide, reads, null, Map.of());
    }

    /** Stands in for the router, for heads that differ from one that it has accepted only in their particulars. */
    @FunctionalInterface
    public interface Repeat {
        /** Null if the router might now refuse the head. */
        @Nullable
        Route with(Particulars particulars);
    }

    /** Replies exactly once, on the thread that called it, now or later. */
    @FunctionalInterface
    public interface Handler {
        void handle(byte[] body, Consumer<Reply> done);
    }

    public static Route withSmallBody(Handler handler) {
        return new Route(64 << 10, "64 KiB", handler);
    }

    /** For a handler that reads no body. An empty object asks for nothing, and is what many tools post. */
    public static Route withNoBody(Handler handler) {
        return withSmallBody((body, done) -> {
            if (NOTHING.matcher(new String(body, StandardCharsets.ISO_8859_1)).matches()) {
                handler.handle(body, done);
            } else {
                done.accept(Reply.failure(Code.BAD_REQUEST, "this path takes no body"));
            }
        });
    }

    public Route handledBy(Handler given) {
        return new Route(maxBodyBytes, bodyLimit, given, sideBySide, reads, null, headers);
    }

    public Route repeatedBy(Repeat given) {
        return new Route(maxBodyBytes, bodyLimit, handler, sideBySide, reads, given, headers);
    }

    public Route withHeaders(Map<String, String> given) {
        Repeat bare = repeat;
        Repeat again = bare == null
                ? null
                : particulars -> {
                    Route next = bare.with(particulars);
                    return next == null ? null : next.withHeaders(given);
                };
        return new Route(maxBodyBytes, bodyLimit, handler, sideBySide, reads, again, given);
    }

    public static Reply adding(Map<String, String> more, Reply reply) {
        if (more.isEmpty()) {
            return reply;
        }
        var all = new HashMap<>(reply.headers());
        all.putAll(more);
        return reply.withHeaders(all);
    }
}
