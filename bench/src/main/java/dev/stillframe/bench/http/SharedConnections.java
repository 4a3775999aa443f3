package dev.stillframe.bench.http;

import dev.stillframe.client.throttle.Sharing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connections that a pool's pages share, or its updates. They are opened by the clients' rule. */
final class SharedConnections {
    private final List<SharedConnection> all = new ArrayList<>();
    private final Sharing sharing;
    private int underWay;

    SharedConnections(Sharing.Calls calls) {
        sharing = new Sharing(calls, System.nanoTime());
    }

    /** Hears of a call, whichever way it goes. If it returns true, one more connection must be {@link #add added}. */
    boolean began(long now) {
        return sharing.takeTurn(++underWay, all.size(), now);
    }

    void ended() {
        underWay--;
    }

    void add(SharedConnection connection) {
        all.add(connection);
    }

    void opened() {
        sharing.opened(System.nanoTime());
    }

    void closed(SharedConnection connection, boolean wasOpen) {
        all.remove(connection);
        if (!wasOpen) {
            sharing.failed(System.nanoTime());
        }
    }

    @Nullable
    SharedConnection firstWithRoom() {
        for (int place = 0; place < all.size(); place++) {
            if (all.get(place).hasRoom()) {
                return all.get(place);
            }
        }
        return null;
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    List<SharedConnection> copy() {
        return List.copyOf(all);
    }
}
