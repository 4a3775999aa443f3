package dev.stillframe.core.replica;

import dev.stillframe.core.block.ReceiptIndex;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.work.Guard;
import dev.stillframe.core.work.ServiceJobs;
import java.util.Arrays;

/** Keeps the index of receipts up with the certified state, so that a follower which takes over has nothing to catch up on. */
final class Indexer {
    private static final long PERIOD_MICROS = 1_000_000;

    /** Some ten milliseconds of work, after which other jobs have their turn. */
    private static final long STEP_BYTES = 2 << 20;

    private final Node node;
    private final Ledger ledger;
    private final ServiceJobs jobs;
    private final ReceiptIndex index = new ReceiptIndex();
    private byte[] indexedRoot = {};
    private long dueAt;
    private boolean running;

    Indexer(Node node, Ledger ledger, ServiceJobs jobs) {
        this.node = node;
        this.ledger = ledger;
        this.jobs = jobs;
    }

    ReceiptIndex index() {
        return index;
    }

    void turn() {
        if (running || node.now() < dueAt) {
            return;
        }
        dueAt = node.now() + PERIOD_MICROS;
        AppliedBlock block = ledger.certifiedWithState();
        if (block == null || Arrays.equals(block.header().root(), indexedRoot)) {
            return;
        }
        running = true;
        var view = new ReceiptIndex.View(block.state(), block.height(), block.height(), block.digest());
        jobs.submit(new ServiceJobs.Job<Boolean>() {
            @Override
            public Boolean run(Guard guard) {
                return index.keepUp(view, STEP_BYTES);
            }

            @Override
            public void done(Boolean complete) {
                running = false;
                indexedRoot = complete ? block.header().root() : indexedRoot;
                dueAt = complete ? dueAt : 0;
            }
        });
    }
}
