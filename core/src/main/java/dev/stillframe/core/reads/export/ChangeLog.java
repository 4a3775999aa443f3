package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes of this group's recent certified blocks, for as long as their share of the heap lasts. */
final class ChangeLog {

    private static final int BLOCK_OVERHEAD_BYTES = 96;

    /** A block's changes, with the deployment's row before and after it. */
    record Block(long stamp, Changes changes, byte @Nullable [] before, byte @Nullable [] after) {
        long bytes() {
            return BLOCK_OVERHEAD_BYTES + HeapBytes.of(changes.bytes());
        }
    }

    private final Ledger ledger;
    private final long mostBytes;
    private final byte[] deploymentKey = Deployment.key();
    private final TreeMap<Long, Block> blocks = new TreeMap<>();
    private long bytes;
    private byte @Nullable [] deployment;
    private @Nullable Header last;

    /** It has every change that is stamped after this. */
    private long since = Long.MAX_VALUE;

    ChangeLog(Ledger ledger, long heapBytes) {
        this.ledger = ledger;
        this.mostBytes = heapBytes / 100 * Settings.CHANGES_HEAP_PERCENT;
    }

    /** Takes in the heights that have been certified since the last time. */
    void catchUp() {
        Header reached = last;
        if (reached == null || reached.height() < ledger.oldest().height()) {
            reached = startAt(ledger.oldest());
        }
        while (reached.height() < ledger.certified().height()) {
            AppliedBlock next = Objects.requireNonNull(ledger.atHeight(reached.height() + 1));
            if (next.header().format() < Header.FORMAT
                    && !Arrays.equals(next.header().root(), reached.root())) {
                // Such a block does not say what it changed.
                startAt(next);
            } else if (!next.changes().isEmpty()) {
                add(next);
            }
            reached = next.header();
        }
        last = reached;
    }

    boolean reachesBackTo(long frame) {
        return frame >= since;
    }

    Collection<Block> after(long frame) {
        return blocks.tailMap(frame, false).values();
    }

    long bytes() {
        return bytes;
    }

    private Header startAt(AppliedBlock base) {
        blocks.clear();
        bytes = 0;
        since = base.stamp();
        deployment = base.state().get(deploymentKey);
        return base.header();
    }

    private void add(AppliedBlock block) {
        byte[] before = deployment;
        Changes.Cursor first = block.changes().cursor();
        if (first.next() && Arrays.equals(first.key(), deploymentKey)) {
            deployment = first.isDelete() ? null : first.value();
        }
        // A copy, or it would keep the whole of its log entry alive.
        Encoder copy = block.changes().write(new Encoder(block.changes().bytes() + Long.BYTES + 2));
        Block kept = new Block(block.stamp(), Changes.read(new Decoder(copy.buffer())), before, deployment);
        blocks.put(kept.stamp(), kept);
        bytes += kept.bytes();
        while (bytes > mostBytes) {
            Block oldest = blocks.pollFirstEntry().getValue();
            bytes -= oldest.bytes();
            since = oldest.stamp();
        }
    }
}
