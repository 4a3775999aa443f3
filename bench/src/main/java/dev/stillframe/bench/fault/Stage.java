package dev.stillframe.bench.fault;

import dev.stillframe.bench.market.Layout;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.base.cluster.Topology;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * What the episodes of one run share. Any thread may use it.
 *
 * @param taken the nodes that are under some fault
 */
record Stage(Striker striker, Layout layout, PrintWriter progress, Set<Integer> taken, List<Strike> record) {
    Stage(Striker striker, Layout layout, PrintWriter progress) {
        this(striker, layout, progress, ConcurrentHashMap.newKeySet(), new CopyOnWriteArrayList<>());
    }

    ClusterConfig config() {
        return striker.config();
    }

    Topology topology() {
        return config().topology();
    }

    List<Integer> own(List<Integer> nodes) {
        return nodes.stream().filter(striker.nodes()::contains).toList();
    }

    String id(int node) {
        return config().member(node).id();
    }

    /** Records a strike that ends now. */
    void struck(int fault, int node, long fromMs) {
        record.add(new Strike(fault, id(node), fromMs, System.currentTimeMillis(), false));
    }

    void spared(int fault, int node) {
        long now = System.currentTimeMillis();
        record.add(new Strike(fault, id(node), now, now, true));
    }

    /** A strike that fails is missing from the record, and a healing that fails shows when replicas must converge. */
    void attempt(Runnable action) {
        try {
            action.run();
        } catch (ClusterException e) {
            progress.println("fault: " + e.getMessage());
        }
    }

    <T> void sideBySide(List<T> items, Consumer<T> action) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            items.forEach(item -> threads.execute(() -> attempt(() -> action.accept(item))));
        }
    }
}
