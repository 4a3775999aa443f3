package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that have entered the log with no {@link SecondOpinion}, which a leader has the other release run later. A follower can do that
 * for as long as it has the state before the block. So the oldest go first. The newest go beside them, since a follower that has
 * restarted may have no state for the older ones, and does not say so.
 */
final class SkippedBlocks {
    /** Together with the blocks that the group waits for, these fit in what a {@link Reproducer} keeps. */
    private static final int OLDEST_AT_ONCE = 12;

    private static final int NEWEST_AT_ONCE = 2;

    private static final long ASK_AGAIN_MICROS = 500_000;

    /** They take at most this part of the room for old snapshots. */
    private static final int PART_OF_SNAPSHOTS = 16;

    private static final int OVERHEAD_BYTES = 256;

    private static final class Skipped {
        final Proposal proposal;
        final long loggedAt;
        long askAt;

        Skipped(Proposal proposal, long loggedAt) {
            this.proposal = proposal;
            this.loggedAt = loggedAt;
            this.askAt = loggedAt;
        }

        long bytes() {
            return OVERHEAD_BYTES + (long) proposal.commands().length;
        }
    }

    private final Node node;
    private final SequencedMap<ByteBuffer, Skipped> byDigest = new LinkedHashMap<>();
    private long bytes;

    SkippedBlocks(Node node) {
        this.node = node;
    }

    void add(Proposal proposal) {
        var skipped = new Skipped(proposal, node.now());
        byDigest.put(ByteBuffer.wrap(proposal.digest()), skipped);
        bytes += skipped.bytes();
    }

    /** Forgets the block that the other release has now run, and returns it if it was one of these. */
    @Nullable
    Proposal take(byte[] digest) {
        Skipped taken = byDigest.isEmpty() ? null : byDigest.remove(ByteBuffer.wrap(digest));
        if (taken == null) {
            return null;
        }
        bytes -= taken.bytes();
        return taken.proposal;
    }

    /** @param follower the bit of a prompt follower of the other release, or 0 */
    void turn(int follower) {
        while (!byDigest.isEmpty() && isExcess(byDigest.firstEntry().getValue())) {
            bytes -= byDigest.pollFirstEntry().getValue().bytes();
        }
        if (follower != 0) {
            send(follower, byDigest.values(), OLDEST_AT_ONCE);
            send(follower, byDigest.sequencedValues().reversed(), NEWEST_AT_ONCE);
        }
    }

    private void send(int follower, Collection<Skipped> blocks, int most) {
        Iterator<Skipped> all = blocks.iterator();
        for (int count = 0; count < most && all.hasNext(); count++) {
            Skipped each = all.next();
            if (node.timers().isDue(each.askAt)) {
                each.askAt = node.now() + ASK_AGAIN_MICROS;
                node.send(node.sibling(Integer.numberOfTrailingZeros(follower)), each.proposal);
            }
        }
    }

    boolean isEmpty() {
        return byDigest.isEmpty();
    }

    private boolean isExcess(Skipped oldest) {
        return node.now() - oldest.loggedAt > node.limits().micros(Limit.SNAPSHOT_WINDOW_MS)
                || bytes > node.settings().heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT) / PART_OF_SNAPSHOTS;
    }
}
