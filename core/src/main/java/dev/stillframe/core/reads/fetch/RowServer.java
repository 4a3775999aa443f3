package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.RowBatch;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.work.ReadAhead;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves this group's certified rows to other nodes, without ever crowding out consensus or updates. A turn serves only so
 * much, all turns together take only part of the thread's time, and long scans and whatever lies on disk are read by workers. What would then wait too
 * long is turned away, which costs next to nothing.
 */
public final class RowServer {
    private static final int MOST_WAITING = 4096;

    /** How long a fetch waits for this replica to seal its frame, and then for its turn. */
    private static final long SEAL_WAIT_MICROS = 100_000;

    private static final long QUEUE_WAIT_MICROS = 50_000;

    /** This many may wait until their deadlines. A few slow scans, or a pause, are no overload. */
    private static final int SHORT_QUEUE = 8;

    /** The rows, or the first rows of scans, that are sought together. They take about a millisecond. */
    private static final int TURN_ROWS = 1024;

    private static final int TURN_BYTES = 2 << 20;
    /** The fetches that may wait for the disk at once. */
    private static final int MOST_COLD = 64;

    private static final int BUSIEST_PERCENT = 60;
    private static final long BURST_MICROS = 10_000;

    private static final int UNSOUND = Answering.TOO_HEAVY - 1;

    private record Waiting(int from, Fetch fetch, long deadlineAt, long untilMicros) {
        boolean isSameAs(@Nullable Waiting other) {
            return other != null && other.from == from && other.fetch.id() == fetch.id();
        }
    }

    /** A fetch whose rows are in a {@link RowBatch} from number {@code first} on. */
    private record Ready(Waiting asked, AppliedBlock block, int first) {}

    private final Node node;
    private final Ledger ledger;
    private final Horizon horizon;
    private final BooleanSupplier serving;
    private final ArrayDeque<Waiting> unsealed = new ArrayDeque<>();
    private final ArrayDeque<Waiting> light = new ArrayDeque<>();
    private final ArrayDeque<Waiting> heavy = new ArrayDeque<>();
    private Encoder answer = new Encoder();
    private @Nullable Waiting onWorker;
    private final List<Waiting> cold = new ArrayList<>();

    /** The time up to which the thread's share for fetches is spent. It lies in the past while there is some to spare. */
    private long spentUntil;

    public RowServer(Node node, Ledger ledger, Horizon horizon, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.horizon = horizon;
        this.serving = serving;
    }

    /** Returns whether the whole replica needs a turn, to tell its leader that it is read from. Else {@link #turn} will do. */
    public boolean fetch(int from, Fetch fetch) {
        boolean first = !horizon.isEager();
        horizon.beEager();
        long deadlineAt =
                node.now() + Math.clamp(fetch.allowedMicros(), 0, node.limits().micros(Limit.MAX_DEADLINE_MS));
        Waiting asked = new Waiting(from, fetch, deadlineAt, node.now() + (expectsSeals() ? SEAL_WAIT_MICROS : 0));
        if (count() >= MOST_WAITING) {
            turnAway(asked);
        } else if (ledger.hasSealed(fetch.frame())) {
            queue(asked, light);
        } else {
            unsealed.add(asked);
        }
        return first;
    }

    public int count() {
        return unsealed.size() + light.size() + heavy.size();
    }

    public void turn() {
        if (count() == 0) {
            return;
        }
        unsealed.removeIf(this::hasWaitedForSeal);
        shed(light);
        if (!light.isEmpty() && node.timers().isDue(spentUntil)) {
            long start = node.host().monotonicMicros();
            serveLight();
            long spent = (node.host().monotonicMicros() - start) * 100 / BUSIEST_PERCENT;
            spentUntil = Math.max(spentUntil, start - BURST_MICROS) + spent;
            if (!light.isEmpty()) {
                node.timers().wakeIn(spentUntil - node.now());
            }
        }
        shed(heavy);
        serveHeavy();
    }

    private boolean expectsSeals() {
        return serving.getAsBoolean() && horizon.isInTouch();
    }

    private boolean hasWaitedForSeal(Waiting asked) {
        if (ledger.hasSealed(asked.fetch().frame())) {
            queue(asked, light);
        } else if (node.timers().isDue(asked.untilMicros())) {
            decline(asked);
        } else {
            return false;
        }
        return true;
    }

    private void queue(Waiting asked, ArrayDeque<Waiting> queue) {
        queue.add(new Waiting(asked.from(), asked.fetch(), asked.deadlineAt(), node.now() + QUEUE_WAIT_MICROS));
    }

    private void shed(ArrayDeque<Waiting> queue) {
        while (queue.size() > SHORT_QUEUE
                && node.timers().isDue(queue.getFirst().untilMicros())) {
            turnAway(queue.removeFirst());
        }
    }

    private void serveLight() {
        RowBatch rows = new RowBatch();
        List<Ready> ready = new ArrayList<>();
        for (int sought = 0; !light.isEmpty() && sought < TURN_ROWS; ) {
            Waiting asked = light.removeFirst();
            AppliedBlock block = blockFor(asked);
            if (block != null) {
                Snapshot state = block.state();
                if (block.isDeferred()
                        || (state.hasPagesOnDisk()
                                && !asked.fetch().keys().stream().allMatch(state::isInMemory))) {
                    serveCold(asked, block);
                } else {
                    ready.add(new Ready(asked, block, rows.size()));
                    asked.fetch().keys().forEach(key -> rows.add(state, key));
                }
                sought += 1 + Answering.lightRows(asked.fetch());
            }
        }
        int served = 0;
        for (long bytes = 0; served < ready.size() && bytes < TURN_BYTES; served++) {
            Ready next = ready.get(served);
            AppliedBlock block = next.block();
            int count;
            try {
                count = Answering.tryLight(
                        next.asked().fetch(), block.height(), block.state(), rows, next.first(), answer);
            } catch (PageMiss _) {
                serveCold(next.asked(), block);
                continue;
            }
            bytes += answer.size();
            if (count == Answering.TOO_HEAVY) {
                queueHeavy(next.asked());
            } else {
                send(next.asked(), answer, count);
            }
            answer = answer.size() > TURN_BYTES / 16 ? new Encoder() : answer;
        }
        ready.subList(served, ready.size()).reversed().forEach(left -> light.addFirst(left.asked()));
    }

    /** Reads the fetch's rows side by side, and then answers it from a worker, which may wait for whatever is still missing. */
    private void serveCold(Waiting asked, AppliedBlock block) {
        if (cold.stream().anyMatch(asked::isSameAs)) {
            return;
        }
        if (cold.size() >= MOST_COLD) {
            turnAway(asked);
            return;
        }
        cold.add(asked);
        Fetch fetch = asked.fetch();
        Snapshot state = block.state();
        Encoder out = new Encoder();
        Worker.Job<Integer> answering =
                () -> Arrays.equals(state.rootHash(), block.header().root())
                        ? Answering.tryLight(fetch, block.height(), state, out)
                        : UNSOUND;
        List<Range> absent = fetch.keys().stream()
                .filter(key -> !state.isInMemory(key))
                .map(Range::of)
                .toList();
        ReadAhead.read(
                node.host(),
                state,
                absent.size() > 1 ? absent : List.of(),
                () -> node.host().pageWorker().submit(answering, count -> {
                    cold.remove(asked);
                    if (count == UNSOUND || !serving.getAsBoolean()) {
                        decline(asked);
                    } else if (count == Answering.TOO_HEAVY) {
                        queueHeavy(asked);
                    } else {
                        send(asked, out, count);
                    }
                }));
    }

    /** Its sender repeats a fetch that is slow. The repeats alone could fill the queue, and have it turned away. */
    private void queueHeavy(Waiting asked) {
        if (!asked.isSameAs(onWorker) && heavy.stream().noneMatch(asked::isSameAs)) {
            queue(asked, heavy);
        }
    }

    private void serveHeavy() {
        while (onWorker == null && !heavy.isEmpty()) {
            Waiting asked = heavy.removeFirst();
            AppliedBlock block = blockFor(asked);
            if (block != null) {
                onWorker = asked;
                Snapshot state = block.state();
                Encoder out = new Encoder();
                long mostBytes = reserveFor(asked.fetch());
                node.host()
                        .fillWorker()
                        .submit(() -> Answering.heavy(asked.fetch(), block.height(), state, mostBytes, out), count -> {
                            onWorker = null;
                            node.memory().holds(Memory.Holder.ROWS_SERVED, 0);
                            if (count == Answering.TOO_HEAVY) {
                                turnAway(asked);
                            } else if (serving.getAsBoolean()) {
                                send(asked, out, count);
                            }
                        });
            }
        }
    }

    /** Returns how much a scan may return. Past an ordinary answer, that and its copy in a batch may take half of the free room. */
    private long reserveFor(Fetch fetch) {
        Memory memory = node.memory();
        long wantedBytes =
                fetch.scans().stream().mapToLong(Fetch.Scan::maxBytes).max().orElse(0);
        long mostBytes = Math.min(wantedBytes, (memory.largeBytes() - memory.heldBytes()) / 4);
        if (mostBytes <= Answering.FULL_ANSWER_BYTES) {
            return Answering.FULL_ANSWER_BYTES;
        }
        memory.holds(Memory.Holder.ROWS_SERVED, 2 * mostBytes);
        return mostBytes;
    }

    /** The height to answer from, or null if the fetch has been dropped or declined. */
    private @Nullable AppliedBlock blockFor(Waiting asked) {
        if (node.now() > asked.deadlineAt()) {
            node.counters().increment(Counter.FETCHES_SHED);
            return null;
        }
        long frame = asked.fetch().frame();
        AppliedBlock block = serving.getAsBoolean() && !isLost(frame) ? ledger.atFrame(frame) : null;
        if (block == null || isKnownUnsound(block)) {
            decline(asked);
            return null;
        }
        return block;
    }

    /**
     * Whether a frame lies between the block that noticed a loss and the leap of the stamps. The asker may hold the lost history's
     * rows at that frame, and would mix these with them.
     */
    private boolean isLost(long frame) {
        AppliedBlock block = ledger.hasSealed(frame + ClusterClock.HISTORY_MICROS / 2) ? ledger.atFrame(frame) : null;
        try {
            return block != null
                    && Deployment.of(block.state().get(Deployment.key())).quarantined();
        } catch (PageMiss _) {
            return true;
        }
    }

    /** A state that must be worked out from the disk is checked by the worker that does so. */
    private static boolean isKnownUnsound(AppliedBlock block) {
        var _ = block.state();
        return block.hasState() && !block.isSound();
    }

    private void send(Waiting asked, Encoder out, int count) {
        node.counters().add(Counter.ROWS_SERVED, count);
        node.outbox().send(node.outbox().routes().to(asked.from()), Tag.FETCHED, out);
    }

    private void decline(Waiting asked) {
        boolean tooOld = asked.fetch().frame() < ledger.oldest().stamp()
                || isLost(asked.fetch().frame());
        node.answer(asked.from(), new Behind(asked.fetch().id(), tooOld, expectsSeals(), false));
    }

    private void turnAway(Waiting asked) {
        node.counters().increment(Counter.FETCHES_SHED);
        node.answer(asked.from(), new Behind(asked.fetch().id(), false, expectsSeals(), true));
    }
}
