package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.runtime.node.Node;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The lookups that wait for a feed to reach their frame. A turn looks only at each group's earliest, however many wait. */
final class HeldBatches {
    /** A feed that is later than this for a frame may have stalled, and a replica may do better. */
    private static final long PATIENCE_MICROS = 40_000;

    /** With more than so many waiting for one feed, a few fetched answers relieve nothing, and only send reads to the general engine. */
    private static final int FEW = 4;

    /** So the feed then has this much longer, from the moment that a replica has shown that it could deliver. */
    private static final long SECOND_PATIENCE_MICROS = 250_000;

    private record Held(FetchBatch batch, long untilMicros, Fetched.@Nullable Served answer) {}

    private static final Comparator<Held> EARLIEST =
            Comparator.<Held>comparingLong(held -> held.batch().frame).thenComparingLong(Held::untilMicros);

    private final Node node;
    private final Cursor cursor;
    private final FetchBudget budget;
    private final Consumer<FetchBatch> fetch;
    private final Map<Integer, PriorityQueue<Held>> byGroup = new TreeMap<>();

    HeldBatches(Node node, Cursor cursor, FetchBudget budget, Consumer<FetchBatch> fetch) {
        this.node = node;
        this.cursor = cursor;
        this.budget = budget;
        this.fetch = fetch;
    }

    void add(FetchBatch batch) {
        add(new Held(batch, node.now() + PATIENCE_MICROS, null));
    }

    private void add(Held held) {
        byGroup.computeIfAbsent(held.batch().group, _ -> new PriorityQueue<>(EARLIEST))
                .add(held);
    }

    void turn() {
        if (!byGroup.isEmpty()) {
            byGroup.values().removeIf(this::drain);
        }
    }

    int count() {
        return byGroup.values().stream().mapToInt(PriorityQueue::size).sum();
    }

    private boolean drain(PriorityQueue<Held> line) {
        boolean crowded = line.size() > FEW;
        while (!line.isEmpty() && release(line.element(), crowded)) {
            line.remove();
        }
        return line.isEmpty();
    }

    private boolean release(Held held, boolean crowded) {
        FetchBatch batch = held.batch();
        if (cursor.sealed(batch.group) >= batch.frame) {
            batch.end(new Fetched.CaughtUp());
        } else if (!node.timers().isDue(held.untilMicros())) {
            return false;
        } else if (held.answer() != null) {
            batch.end(held.answer());
        } else if (budget.admitInFeedsStead(batch.rows().size() + batch.ranges().size(), node.now())) {
            fetch.accept(crowded ? batch.endingWith(outcome -> holdAgain(batch, outcome)) : batch);
        } else {
            node.timers().wakeIn(PATIENCE_MICROS);
            return node.now() >= batch.deadlineAt;
        }
        return true;
    }

    private void holdAgain(FetchBatch batch, Fetched outcome) {
        if (outcome instanceof Fetched.Served served) {
            add(new Held(batch, node.now() + SECOND_PATIENCE_MICROS, served));
            node.timers().wakeIn(0);
        } else {
            batch.end(outcome);
        }
    }
}
