package dev.stillframe.client;

import org.jspecify.annotations.Nullable;

/** The tickets of one shared connection. The node gives the first, and takes any of its name whose count is higher than the last. */
final class Tickets {
    static final String HEADER = "stillframe-ticket";

    /** Asks for the first. */
    static final String NEW = "new";

    private final String name;
    private long count;

    /** @param receipt what a node's reply says if it has taken the ticket */
    record Ticket(String text, String receipt) {}

    private Tickets(String name, long count) {
        this.name = name;
        this.count = count;
    }

    /** Null unless a node has given {@code first}. */
    static @Nullable Tickets from(@Nullable String first) {
        if (first == null || !first.matches("[\\w-]{1,64}\\.\\d{1,17}")) {
            return null;
        }
        int digits = first.indexOf('.') + 1;
        return new Tickets(first.substring(0, digits), Long.parseLong(first.substring(digits)));
    }

    /** Their requests must leave in this order. */
    Ticket take() {
        String text = name + count++;
        return new Ticket(text, name + count);
    }
}
