package dev.stillframe.server.lane;

import dev.stillframe.server.net.LoopOwner;
import dev.stillframe.server.net.PolledLoop;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Tasks that one lane has for others. They leave together, so that each of those wakes once, and sends its replies in one write. */
final class Parcels {
    private final LoopOwner owner;
    private final IdentityHashMap<PolledLoop, List<Runnable>> byLane = new IdentityHashMap<>();

    Parcels(LoopOwner owner) {
        this.owner = owner;
    }

    void add(PolledLoop lane, Runnable task) {
        owner.check();
        byLane.computeIfAbsent(lane, _ -> new ArrayList<>()).add(task);
    }

    void send() {
        owner.check();
        if (!byLane.isEmpty()) {
            byLane.forEach(PolledLoop::executeAll);
            byLane.clear();
        }
    }
}
