package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.core.base.wire.Encoder;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What follows a {@link Reply} that has no end, as server-sent events. It holds one event at a
 * time, and in HTTP/1.1 is its connection's last reply. Only the connection's lane may use it.
 */
public final class EventStream {
    private static final byte[] LINE_END = "\r\n".getBytes(US_ASCII);
    private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(US_ASCII);
    static final int FRAMING_BYTES = 24;

    /** Where its events go. */
    interface Outlet {
        /** Whether all that came before has been handed to the system. */
        boolean isEmpty();

        /** The event counts against the budget until the system has taken it. */
        void push(byte[] event, boolean last);
    }

    /** The last keeps nginx from holding events back. */
    static final Map<String, String> HEADERS = Map.of("cache-control", "no-store", "x-accel-buffering", "no");

    private final boolean chunked;
    private final Runnable whenOver;
    private @Nullable Outlet connection;

    /** Set if it has ended before its reply's turn to be written. */
    private byte @Nullable [] lastEvent;

    private boolean over;

    /**
     * @param chunked false for a client of HTTP/1.0, as some proxies are
     * @param whenOver is called once, when it has ended or its client has gone
     */
    public EventStream(boolean chunked, Runnable whenOver) {
        this.chunked = chunked;
        this.whenOver = whenOver;
    }

    /** Whether all that came before has been handed to the system. */
    public boolean isReady() {
        return !over && connection != null && connection.isEmpty();
    }

    /** Only once it has been {@linkplain #isReady ready}. */
    public void send(byte[] event) {
        Objects.requireNonNull(connection).push(event, false);
    }

    /** Sends a failure's body as the last event. */
    public void end(Reply failure) {
        if (over) {
            return;
        }
        close();
        lastEvent = new Encoder()
                .raw("event: error\ndata: ".getBytes(US_ASCII))
                .raw(failure.body())
                .u8('\n')
                .u8('\n')
                .toBytes();
        if (connection != null) {
            connection.push(lastEvent, true);
        }
    }

    /** Hears that its reply has been written. */
    void begin(Outlet own) {
        connection = own;
        if (lastEvent != null) {
            own.push(lastEvent, true);
        }
    }

    void close() {
        if (!over) {
            over = true;
            whenOver.run();
        }
    }

    /** The line by which HTTP/1.1 says how the events are framed. */
    String framing() {
        return chunked ? "transfer-encoding: chunked\r\n" : "";
    }

    /** Adds events to a buffer, as HTTP/1.1 frames them. */
    ByteBuf encode(ByteBuf out, byte[] events, boolean last) {
        if (!chunked) {
            return out.writeBytes(events);
        }
        out.writeCharSequence(Integer.toHexString(events.length), US_ASCII);
        out.writeBytes(LINE_END).writeBytes(events).writeBytes(LINE_END);
        return last ? out.writeBytes(LAST_CHUNK) : out;
    }
}
