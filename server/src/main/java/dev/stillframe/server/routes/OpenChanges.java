package dev.stillframe.server.routes;

import dev.stillframe.server.http.Reply;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The commands that this node has taken and not answered. Some need no leader, which would judge their key again, so the node confirms
 * no revocation while one is of that key. Any thread may use it.
 */
final class OpenChanges {
    private final Map<Object, Principal> open = new ConcurrentHashMap<>();

    /** Counts a command until it is answered through the result. Judge its key only afterwards, or a revocation could fall in between. */
    Consumer<Reply> begin(Principal who, Consumer<Reply> done) {
        var change = new Object();
        open.put(change, who);
        return reply -> {
            open.remove(change);
            done.accept(reply);
        };
    }

    boolean includeRevokedKey() {
        return open.values().stream().anyMatch(Principal::isRevoked);
    }
}
