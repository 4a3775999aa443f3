package dev.stillframe.core.replica;

import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.Scrub;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.ReceiptIndex;
import java.util.Arrays;

/**
 * What a replica does on its service worker once a second, or less often while its state stands still. It keeps the index of
 * receipts up, so that a follower which takes over has nothing to catch up on. And it checks another chunk of its state, since
 * a follower that runs no updates would never notice a damaged row.
 */
final class Upkeep {
    private static final long PERIOD_MICROS = 1_000_000;
    private static final long STILL_MICROS = 10_000_000;

    /** Some ten milliseconds of work, after which other jobs have their turn. */
    private static final long STEP_BYTES = 2 << 20;

    private record Report(boolean indexed, boolean intact) {}

    private final Node node;
    private final Ledger ledger;
    private final ServiceJobs jobs;
    private final ReceiptIndex index = new ReceiptIndex();
    private byte[] indexedRoot = {};
    private long dueAt;
    private long ranAt;
    private int chunk;
    private boolean running;

    Upkeep(Node node, Ledger ledger, ServiceJobs jobs) {
        this.node = node;
        this.ledger = ledger;
        this.jobs = jobs;
    }

    ReceiptIndex index() {
        return index;
    }

    @SuppressWarnings("ReferenceEquality") // A rebuilt ledger may have the same height with another state.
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
        chunk = (chunk + 1) % Chunks.count(block.state());
        int scrubbed = chunk;

        var view = new ReceiptIndex.View(block.state(), block.height(), block.height(), block.digest());
        jobs.submit(new ServiceJobs.Job<Report>() {
            @Override
            public Report run(Guard guard) {
                return new Report(index.keepUp(view, STEP_BYTES), Scrub.isIntact(view.state(), scrubbed));
            }

            @Override
            public void done(Report report) {
                running = false;
                if (!report.intact() && ledger.atHeight(block.height()) == block) {
                    if (node.settings().isSoleVoter()) {
                        Scrub.requireIntact(view.state(), scrubbed);
                    }
                    ledger.noteDamage();
                }
                indexedRoot = report.indexed() ? block.header().root() : indexedRoot;
                dueAt = report.indexed() ? dueAt : 0;
            }
        });
    }
}
