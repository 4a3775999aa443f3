package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.reproduce.ApplyJob;

/**
 * Applies a follower's blocks many at a time, on the service worker. The upper nodes of the tree are then copied and hashed
 * once for all of them, and the root that results is compared with the log's.
 */
final class LateApplier {
    /** So little that whoever needs a state sooner, such as a new leader, waits a few milliseconds at most. */
    private static final long DUE_BYTES = 512 << 10;

    /** The same if pages may have to be read. */
    private static final long PAGED_DUE_BYTES = 128 << 10;

    private static final long DUE_HEIGHTS = 256;
    private static final long DUE_MICROS = 1_000_000;

    /** With this much to apply, a replica takes no more blocks from its log. It is less on a small heap. */
    private static final long MOST_BYTES = 2 << 20;

    private static final long MOST_HEIGHTS = 4 * DUE_HEIGHTS;

    /** Scattered rows rewrite a hundred times their size in pages, and no page file is cleaned amid a batch. */
    private static final long STATE_PER_BATCH_BYTE = 256;

    private static final long BYTES_PER_LOADER = 4 << 10;
    private static final int MOST_LOADERS = 8;

    /** Rows that follow each other often share their pages, so one loader takes so many at a time. */
    private static final int NEIGHBOURS = 8;

    private final Node node;
    private final Ledger ledger;
    private final ServiceJobs jobs;
    private final long mostBytes;
    private boolean running;
    private int loading;
    private long currentAt;

    LateApplier(Node node, Ledger ledger, ServiceJobs jobs) {
        this.node = node;
        this.ledger = ledger;
        this.jobs = jobs;
        this.mostBytes = Math.clamp(
                node.settings().heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT) / 4, PAGED_DUE_BYTES, MOST_BYTES);
    }

    /** {@code replaying} is whether many blocks have yet to be taken from the log. */
    boolean isFull(boolean replaying) {
        return (replaying && mayRewriteMuch())
                || ledger.unappliedBytes() >= mostBytes
                || ledger.unappliedHeights() >= MOST_HEIGHTS;
    }

    private boolean mayRewriteMuch() {
        Snapshot state = ledger.newestState();
        return state.hasPagesOnDisk() && ledger.unappliedBytes() > state.bytes() / STATE_PER_BATCH_BYTE;
    }

    /** While it is {@code leaderless}, it catches up, since it may be about to lead or to reproduce. */
    void turn(boolean replaying, boolean leaderless) {
        if (ledger.unappliedHeights() == 0) {
            currentAt = node.now();
        } else if (!running
                && (leaderless
                        || ledger.unappliedBytes() >= dueBytes()
                        || isFull(replaying)
                        || ledger.unappliedHeights() >= DUE_HEIGHTS
                        || ledger.tip().isDeferred()
                        || ledger.certified().isDeferred()
                        || node.now() - currentAt >= DUE_MICROS)) {
            start(ledger.tip());
        }
    }

    private long dueBytes() {
        return ledger.newestState().hasPagesOnDisk()
                ? PAGED_DUE_BYTES
                : Math.clamp(mostBytes / 2, PAGED_DUE_BYTES, DUE_BYTES);
    }

    private void start(AppliedBlock block) {
        AppliedBlock.Application application = block.application();
        running = true;
        currentAt = node.now();
        if (!application.base().hasPagesOnDisk()) {
            apply(block, application);
            return;
        }
        // One thread would wait for each page in turn, and keep the service worker from reproducing meanwhile.
        int loaders = Math.clamp(ledger.unappliedBytes() / BYTES_PER_LOADER, 1, MOST_LOADERS);
        loading = loaders;
        for (int i = 0; i < loaders; i++) {
            int first = i;
            node.host().pageWorker().submit(() -> load(application, first, loaders), _ -> {
                if (--loading == 0) {
                    apply(block, application);
                }
            });
        }
    }

    /** Loads the pages for one in every {@code stride} of the rows. Returns how many rows there are. */
    private static int load(AppliedBlock.Application application, int first, int stride) {
        int count = 0;
        for (Changes changes : application.changes()) {
            for (Changes.Cursor row = changes.cursor(); row.next(); count++) {
                if (count / NEIGHBOURS % stride == first) {
                    application.base().loadPathTo(row.key());
                }
            }
        }
        return count;
    }

    private void apply(AppliedBlock block, AppliedBlock.Application application) {
        jobs.submit(new ApplyJob(node.settings(), block, application, () -> running = false));
    }
}
