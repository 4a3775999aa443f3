package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import io.netty.util.AsciiString;
import java.util.UUID;

/**
 * One connection's tickets. Each is good for one request, on this connection alone, and a request with any other never runs.
 * So however often a proxy sends a request that has a ticket, at most one try is taken, and its refusal holds for them all.
 * A ticket is the connection's name and a count, which must rise. So a client that shares the connection can count on by itself.
 */
public final class Tickets {
    public static final AsciiString HEADER = AsciiString.cached("Stillframe-Ticket");

    /** Asks for a ticket, and binds its own request to nothing. */
    private static final String NEW = "new";

    private static final Reply MISDIRECTED = Reply.failure(
            421, Code.UNAVAILABLE, "the ticket is used, or is of another connection: send none through a proxy");

    private static final int MOST_DIGITS = 18;

    private final String name = UUID.randomUUID() + ".";

    /** Every count that has been taken is below this. */
    private long next;

    /** Refuses the request unless its ticket is good, and otherwise has its reply carry the next. */
    void check(String ticket, Exchange exchange) {
        long count = ticket.equals(NEW) ? next : countOf(ticket);
        if (count < next) {
            exchange.finish(MISDIRECTED);
        } else {
            next = count + 1;
            exchange.give(name + next);
        }
    }

    /** Negative unless it is of this connection. */
    private long countOf(String ticket) {
        if (!ticket.startsWith(name) || ticket.length() > name.length() + MOST_DIGITS) {
            return -1;
        }
        try {
            return Long.parseLong(ticket, name.length(), ticket.length(), 10);
        } catch (NumberFormatException _) {
            return -1;
        }
    }
}
