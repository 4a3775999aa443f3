package dev.stillframe.server.lane;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Tasks that one lane has for others. They leave together, so that each of those wakes once, and sends its replies in one write. */
final class Parcels {
    private final Map<Executor, List<Runnable>> byLane = new HashMap<>();

    void add(Executor lane, Runnable task) {
        byLane.computeIfAbsent(lane, _ -> new ArrayList<>()).add(task);
    }

    void send() {
        if (!byLane.isEmpty()) {
            byLane.forEach((lane, tasks) -> lane.execute(() -> tasks.forEach(Runnable::run)));
            byLane.clear();
        }
    }
}
