package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that have entered the log with no {@link SecondOpinion}, which a leader has the other release run later. A follower can do that
 * for as long as it has the state before the block. The newest go first, since it may have no state for the older ones.
 */
final class SkippedBlocks {
    /** So that the blocks which the group waits for are hardly delayed. */
    private static final int MOST_AT_ONCE = 4;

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
    private final ArrayDeque<Skipped> newestFirst = new ArrayDeque<>();
    private long bytes;

    SkippedBlocks(Node node) {
        this.node = node;
    }

    void add(Proposal proposal) {
        newestFirst.addFirst(new Skipped(proposal, node.now()));
        bytes += newestFirst.getFirst().bytes();
    }

    /** Forgets the block that the other release has now run, and returns it if it was one of these. */
    @Nullable
    Proposal take(byte[] digest) {
        for (Iterator<Skipped> all = newestFirst.iterator(); all.hasNext(); ) {
            Skipped each = all.next();
            if (Arrays.equals(each.proposal.digest(), digest)) {
                all.remove();
                bytes -= each.bytes();
                return each.proposal;
            }
        }
        return null;
    }

    /** @param follower the bit of a prompt follower of the other release, or 0 */
    void turn(int follower) {
        while (!newestFirst.isEmpty() && isExcess(newestFirst.getLast())) {
            bytes -= newestFirst.removeLast().bytes();
        }
        if (follower == 0) {
            return;
        }
        Iterator<Skipped> all = newestFirst.iterator();
        for (int count = 0; count < MOST_AT_ONCE && all.hasNext(); count++) {
            Skipped each = all.next();
            if (node.timers().isDue(each.askAt)) {
                each.askAt = node.now() + ASK_AGAIN_MICROS;
                node.send(node.sibling(Integer.numberOfTrailingZeros(follower)), each.proposal);
            }
        }
    }

    boolean isEmpty() {
        return newestFirst.isEmpty();
    }

    private boolean isExcess(Skipped oldest) {
        return node.now() - oldest.loggedAt > node.limits().micros(Limit.SNAPSHOT_WINDOW_MS)
                || bytes > node.settings().heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT) / PART_OF_SNAPSHOTS;
    }
}
