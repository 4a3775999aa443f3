package dev.stillframe.server.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One request of an {@link Http2Connection}, which owns all of this, until its reply has been written. */
final class Http2Stream extends Exchange {
    static final long NO_LENGTH = -1;

    final int id;
    final long declaredBytes;
    final Arrival arrival = new Arrival();

    /** Whether its client has sent all of it. */
    boolean arrived;

    boolean running;

    /** Whether nothing more is to be written. It keeps its place until its handler has replied. */
    boolean over;

    /** Whether it is in the line of those that have something to write. */
    boolean inLine;

    boolean headWritten;

    /** What is left to write after the head, and how much of the first part has been. */
    final ArrayDeque<byte[]> parts = new ArrayDeque<>(1);

    int writtenOfPart;

    /** Whether the last of the parts ends the reply. */
    boolean whole;

    /** The rest of its reply, if that has no end. */
    @Nullable
    EventStream events;

    /** How much more than the connection's first window its client will take. It falls below 0 as the reply is written. */
    long windowBytes;

    int stalledSeconds;

    /** A route may keep its head, which a client can make large with a few bytes. */
    private final int headBytes;

    Http2Stream(int id, KnownHeads.Head head) {
        super(head.route(), head.bodyBytes());
        this.id = id;
        this.declaredBytes = head.bodyBytes();
        this.headBytes = 0;
    }

    Http2Stream(int id, HttpRequest head, long declaredBytes, int headBytes) {
        super(head);
        this.id = id;
        this.declaredBytes = declaredBytes;
        this.headBytes = headBytes;
    }

    /** Once a stream of events has begun, it holds only those that have yet to be written. */
    @Override
    long heldBytes() {
        if (headWritten && events != null) {
            return parts.stream().mapToLong(part -> part.length).sum();
        }
        return super.heldBytes() + headBytes;
    }
}
