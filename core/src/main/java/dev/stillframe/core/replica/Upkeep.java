package dev.stillframe.core.replica;

import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.ReceiptIndex;
import java.util.Arrays;

/**
 * What a replica does on its service worker once a second, or less often while its state stands still. It keeps the index of
 * receipts up, so that a follower which takes over has nothing to catch up on.
 */
final class Upkeep {
    private static final long PERIOD_MICROS = 1_000_000;
    private static final long STILL_MICROS = 10_000_000;

    /** Some ten milliseconds of work, after which other jobs have their turn. */
    private static final long STEP_BYTES = 2 << 20;

    private final Node node;
    private final Ledger ledger;
    private final ServiceJobs jobs;
    private final ReceiptIndex index = new ReceiptIndex();
    private byte[] indexedRoot = {};
    private long dueAt;
    private long ranAt;
    private boolean running;

    Upkeep(Node node, Ledger ledger, ServiceJobs jobs) {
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
        if (block == null || (Arrays.equals(block.header().root(), indexedRoot) && node.now() - ranAt < STILL_MICROS)) {
            return;
        }
        running = true;
        ranAt = node.now();

        var view =
                new ReceiptIndex.View(block.state(), block.height(), block.height(), ledger.resets(), block.digest());
        jobs.submit(new ServiceJobs.Job<Boolean>() {
            @Override
            public Boolean run(Guard guard) {
                return index.keepUp(view, STEP_BYTES);
            }

            @Override
            public void done(Boolean indexed) {
                running = false;
                indexedRoot = indexed ? block.header().root() : indexedRoot;
                dueAt = indexed ? dueAt : 0;
            }
        });
    }
}
