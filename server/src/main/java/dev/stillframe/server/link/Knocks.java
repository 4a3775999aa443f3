package dev.stillframe.server.link;

import dev.stillframe.core.runtime.host.Directory;
import java.util.HashMap;
import java.util.Map;

/** The new nodes that have dialled this one, and proved that they have the cluster's key, before their epoch has begun. */
public final class Knocks {
    /** A new node knocks at least once a second. */
    private static final long HEARD_NANOS = 3_000_000_000L;

    private record Heard(long atNanos, boolean ready) {}

    private final Map<Integer, Heard> heard = new HashMap<>();

    void hear(int node, boolean ready) {
        heard.put(node, new Heard(System.nanoTime(), ready));
    }

    void sweep() {
        heard.values().removeIf(knock -> System.nanoTime() - knock.atNanos() > HEARD_NANOS);
    }

    public Directory.Knock of(int node) {
        Heard knock = heard.get(node);
        return knock == null
                ? Directory.Knock.UNHEARD
                : knock.ready() ? Directory.Knock.READY : Directory.Knock.RUNNING;
    }
}
