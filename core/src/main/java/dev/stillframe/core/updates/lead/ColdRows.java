package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.work.PageLoads;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Task;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a leader's updates on the rows that are in memory. An update that reads or writes others is put off until they are loaded,
 * and the updates behind it go on. The replicas that will reproduce its block load the same rows meanwhile.
 */
public final class ColdRows {
    /** What is loaded of one scan. */
    private static final long MOST_SCAN_BYTES = 1 << 20;

    /** Any load may bring the largest value. */
    private static final long HEAP_PER_LOAD = 12 << 20;

    /**
     * An update that has been put off this often follows a chain of rows, each found by the last. It may then wait for the disk, twice
     * as often in each run, so that it ends within a few blocks whatever the cache can hold.
     */
    private static final int PATIENT_RUNS = 4;

    private final PageLoads loads;
    private final List<Range> missed = new ArrayList<>();
    private volatile Snapshot newest = Snapshot.EMPTY;

    public ColdRows(Node node) {
        this.loads =
                new PageLoads(node, MOST_SCAN_BYTES, Math.clamp(node.settings().heapBytes() / HEAP_PER_LOAD, 8, 256));
    }

    /** For the replica's thread: takes the newest state, and returns what has been missed since the last turn. */
    public List<Range> turn(Snapshot state) {
        newest = state;
        loads.turn();
        List<Range> taken = List.copyOf(missed);
        missed.clear();
        return taken;
    }

    public void close() {
        loads.close();
    }

    /** Scans a block's state, or returns null and calls back once the rows have been loaded. */
    @Nullable
    List<Entry> scan(BlockBuilder builder, Range range, long maxBytes, Runnable loaded) {
        try {
            return DiskWaits.refused(() -> range.scan(builder.run().state(), maxBytes));
        } catch (PageMiss miss) {
            builder.afterRun(() -> loads.load(List.of(miss), loaded));
            return null;
        }
    }

    /** One update's wait for its rows. */
    public final class Wait {
        private volatile boolean loading;
        private int runsPutOff;

        public boolean isLoading() {
            return loading;
        }

        /** Runs the update on a view of the block's state. Returns null if that run counts for nothing. */
        @Nullable
        Execution run(BlockBuilder builder, Subject subject, Running running) throws Refusal {
            int waits = runsPutOff < PATIENT_RUNS ? 0 : 4 << Math.min(runsPutOff - PATIENT_RUNS, 24);
            var view = new RowsAtHand(builder.run().state(), waits);
            Execution execution =
                    builder.guarded(subject, () -> DiskWaits.refused(() -> seekWritten(running.on(view), view)));
            builder.count(execution);
            if (view.misses.isEmpty()) {
                return execution;
            }
            loading = true;
            runsPutOff++;
            builder.afterRun(() -> {
                missed.addAll(view.ranges);
                loads.load(view.misses, () -> loading = false);
            });
            return null;
        }

        /** Starts to load what an update would need, without running it for good. */
        public void scout(BlockBuilder builder, Task.Maker maker, Limits limits) {
            try {
                if (builder.admits(maker.subject())) {
                    var _ = run(
                            builder,
                            maker.subject(),
                            view -> builder.run()
                                    .execute(
                                            view,
                                            maker.make(builder.run().catalog(), limits),
                                            builder.timeAt(builder.stamp()),
                                            _ -> null,
                                            limits));
                }
            } catch (Refusal _) {
                // It is refused in its turn.
            }
        }
    }

    /** A run of service code. */
    @FunctionalInterface
    interface Running {
        Execution on(Rows view) throws Refusal;
    }

    /** A row that is written unread would keep the whole block waiting when it enters the tree. */
    private Execution seekWritten(Execution execution, RowsAtHand view) {
        Snapshot state = newest;
        if (state.hasPagesOnDisk()) {
            for (byte[] key : execution.transaction().writtenKeys()) {
                if (!view.isFull() && !state.isInMemory(key)) {
                    var _ = view.get(key);
                }
            }
        }
        return execution;
    }
}
