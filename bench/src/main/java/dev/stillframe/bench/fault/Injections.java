package dev.stillframe.bench.fault;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.Faults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The delays and cuts that each node has been given. A node takes only their sum, so faults that overlap must be added up here. */
final class Injections {
    private final AdminClient admin;

    /** By node, and then by the fault's number. */
    private final Map<Integer, Map<Integer, Faults>> given = new ConcurrentHashMap<>();

    Injections(AdminClient admin) {
        this.admin = admin;
    }

    void add(int node, int fault, Faults faults) {
        change(node, all -> all.put(fault, faults));
    }

    void remove(int node, int fault) {
        change(node, all -> all.remove(fault));
    }

    private void change(int node, Consumer<Map<Integer, Faults>> change) {
        Map<Integer, Faults> all = given.computeIfAbsent(node, _ -> new HashMap<>());
        synchronized (all) {
            change.accept(all);
            Map<String, Integer> delayMs = new HashMap<>();
            List<String> drop = new ArrayList<>();
            for (Faults faults : all.values()) {
                faults.delayMs().forEach((peer, ms) -> delayMs.merge(peer, ms, Math::max));
                drop.addAll(faults.drop());
            }
            admin.inject(node, new Faults(delayMs, drop, Faults.DiskFaults.NONE, 0));
        }
    }
}
