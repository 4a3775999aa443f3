package dev.stillframe.server.http;

import java.util.function.Consumer;

/**
 * What to do with a request once its body is here.
 *
 * @param bodyLimit {@code maxBodyBytes}, as a refusal names it
 * @param sideBySide the request waits while its connection has this many running
 * @param reads whether it changes nothing, though it is a POST
 */
public record Route(int maxBodyBytes, String bodyLimit, Handler handler, int sideBySide, boolean reads) {
    /** Too few to fill any of a node's queues for reads or reports, so that no one connection gets others refused. */
    private static final int FEW = 16;

    public Route(int maxBodyBytes, String bodyLimit, Handler handler) {
        this(maxBodyBytes, bodyLimit, handler, FEW, false);
    }

    /** Replies exactly once, on the thread that called it, now or later. */
    @FunctionalInterface
    public interface Handler {
        void handle(byte[] body, Consumer<Reply> done);
    }

    public static Route withSmallBody(Handler handler) {
        return new Route(64 << 10, "64 KiB", handler);
    }

    public Route withSideBySide(int requests) {
        return new Route(maxBodyBytes, bodyLimit, handler, requests, reads);
    }

    public Route asRead() {
        return new Route(maxBodyBytes, bodyLimit, handler, sideBySide, true);
    }
}
