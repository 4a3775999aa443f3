package dev.stillframe.core.updates.outside;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.host.OutsideRequest;
import java.util.HashMap;
import java.util.Map;

/** The tries that one leader has under way to one endpoint. Endpoints share no room, so a slow one delays no other. */
final class EndpointLoad {
    private static final long MOST_BODY_CHARS = 8 << 20;
    private static final int CUSTOMER_PARTS = 16;

    private final Map<String, Integer> byCustomer = new HashMap<>();
    private int tries;
    private long bodyChars;

    int tries() {
        return tries;
    }

    boolean hasRoom(Endpoint endpoint) {
        return tries < endpoint.concurrency() && bodyChars < MOST_BODY_CHARS;
    }

    /** The second half of the room is only for the customers that have little under way. */
    boolean crowdsOthers(Endpoint endpoint, String customer) {
        return endpoint.isForCustomers()
                && (tries >= endpoint.concurrency() / 2 || bodyChars >= MOST_BODY_CHARS / 2)
                && byCustomer.getOrDefault(customer, 0) > endpoint.concurrency() / CUSTOMER_PARTS;
    }

    void count(OutsideRequest request, int more) {
        tries += more;
        bodyChars += (long) more * request.body().length();
        byCustomer.merge(request.customer(), more, (old, added) -> old + added == 0 ? null : old + added);
        if (tries < 0) {
            throw new IllegalStateException("a try of " + request.endpoint().name() + " has ended twice");
        }
    }
}
