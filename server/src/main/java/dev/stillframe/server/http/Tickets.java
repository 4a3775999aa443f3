package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import io.netty.util.AsciiString;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One connection's tickets. Each is good for one request, on this connection alone, and a request with any other never runs.
 * So however often a proxy sends a request that has a ticket, at most one try is taken, and its refusal holds for them all.
 */
public final class Tickets {
    public static final AsciiString HEADER = AsciiString.cached("Stillframe-Ticket");

    /** Asks for a ticket, and binds its own request to nothing. */
    private static final String NEW = "new";

    private static final Reply MISDIRECTED = Reply.failure(
            421, Code.UNAVAILABLE, "the ticket is used, or is of another connection: send none through a proxy");

    private final String name = UUID.randomUUID() + ".";
    private long issued;
    private @Nullable String current;

    /** Refuses the request unless its ticket is good, and otherwise has its reply carry the next. */
    void check(String ticket, Exchange exchange) {
        if (ticket.equals(current) || ticket.equals(NEW)) {
            current = name + issued++;
            exchange.give(current);
        } else {
            exchange.finish(MISDIRECTED);
        }
    }
}
