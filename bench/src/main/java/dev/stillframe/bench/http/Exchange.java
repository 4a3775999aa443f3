package dev.stillframe.bench.http;

import dev.stillframe.client.throttle.ReaderKeys;
import dev.stillframe.client.throttle.Sharing;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One request. Exactly one of {@link #answered}, {@link #heldBack} and {@link #lost} ends it. Times are {@link System#nanoTime}. */
public interface Exchange {
    /** One that could not be sent for this long is given up, so that no backlog outlasts a run. */
    long UNSENT_NANOS = 1_000_000_000L;

    /** Names the server that it goes to, by its place among the target's. */
    default void routed(int server) {}

    /** What picks its reader, or null if nothing does. */
    default @Nullable String keyBy(ReaderKeys keys) {
        return null;
    }

    /** The request line, with its line end. */
    String requestLine();

    /** Writes the request's own headers, the blank line and the body, as it goes out. */
    void writeRest(ByteBuf out);

    /** How long the client waits for the response. */
    long patienceNanos();

    /** Whether a healthy node answers it quickly, so that a wait counts against the node. Such a one is a read. */
    boolean isQuick();

    /** The calls with which it may share a connection, if any. */
    default Sharing.@Nullable Calls sharesWith() {
        return isQuick() ? Sharing.Calls.READS : null;
    }

    /**
     * Takes the response, whose array is reused once this returns.
     *
     * @return false if the node turned away a call that another might have served, for another reason than load
     */
    boolean answered(int status, byte[] body, int length, long now);

    /** It is quick, and was not sent because its reader is full. */
    default void heldBack(long now) {
        lost(now);
    }

    /** No response came: the connection failed, or the client gave up. */
    void lost(long now);
}
