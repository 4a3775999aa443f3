package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.consensus.Laggard;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Execution;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slows a group's updates while a replica copies its state, so that the copy ends before it has cost too much: the leader
 * keeps the log meanwhile, and the source all that is overwritten. A third of the memory for that may be used at once. A
 * second third is handed out ever more slowly, since nobody knows how long the copy will take. The last is for the blocks
 * that are under way, and for a steady trickle of small updates. That never stops, so a copy that outlasts it begins again.
 *
 * <p>Once the replica has its state, no small update is held back for it. If it cannot keep up with those, it would fall behind
 * again whenever they went on, so its group would run at the pace of its slowest replica for good.
 *
 * <p>Updates wait in the same way for the leader's own checkpoint, if that falls behind.
 */
public final class RepairPace {
    /** By then half of the second third has been handed out. It is longer for a state that takes long to copy. */
    private static final long LEAST_HALF_MICROS = 20_000_000;

    private static final long COPIED_BYTES_PER_MICRO = 20;

    /** The trickle takes this many of those halves to use up its third. */
    private static final int TRICKLE_HALVES = 10;

    private static final long LEAST_CREDIT_BYTES = 256 << 10;

    /** About what any update costs, in the log and in the pages that it copies. */
    private static final long UPDATE_BYTES = 4 << 10;

    /** An update needs this many times its cost in credit, which it thereby leaves to smaller ones. */
    private static final int CREDIT_MULTIPLE = 4;

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private long sinceMicros = -1;
    private long overwrittenBefore;
    private long logBytes;

    /** What the laggard has taken of the kept log. Updates get only half of that back, so that it gains on them. */
    private long takenBytes;

    /** What the trickle may take now. It belongs to whoever has the leader's jobs. */
    private double creditBytes;

    private long creditedAt;

    /** Why updates are refused now, if they are. The service worker reads it. */
    private volatile @Nullable String cause;

    /** Whether the laggard still lacks its state. The service worker reads it. */
    private volatile boolean copying;

    /** Whether changed pages are filling the heap, since the checkpoint that is being saved cannot keep up. */
    private volatile boolean saveBehind;

    public RepairPace(Node node, Ledger ledger, Raft raft) {
        this.node = node;
        this.ledger = ledger;
        this.raft = raft;
    }

    public void turn() {
        saveBehind = ledger.newestState().isSaveBehind();
        Laggard laggard = raft.laggard();
        if (laggard != null && laggard.sinceMicros() != sinceMicros) {
            sinceMicros = laggard.sinceMicros();
            overwrittenBefore = ledger.overwrittenBytes();
            takenBytes = 0;
        } else if (laggard != null) {
            takenBytes += Math.max(0, logBytes - laggard.logBytes());
        }
        logBytes = laggard == null ? 0 : laggard.logBytes();
        copying = laggard != null && laggard.isCopying();
        cause = laggard == null || !isAhead(laggard) ? null : describe(laggard);
        double bytesPerMicro = (double) node.settings().repairBytes() / 3 / (double) (TRICKLE_HALVES * halfMicros());
        creditBytes = Math.min(
                Math.max(LEAST_CREDIT_BYTES, bytesPerMicro * 1e6),
                creditBytes + bytesPerMicro * (double) (node.now() - creditedAt));
        creditedAt = node.now();
    }

    void check(Execution execution) throws Refusal {
        if (saveBehind) {
            throw Overload.DISK.refusal(
                    "rows are being changed faster than this group's leader can write them to its disk");
        }
        String known = cause;
        if (known == null) {
            return;
        }
        // What it writes is logged, and so is its reply.
        long bytes = UPDATE_BYTES
                + 2
                        * (execution.transaction().addedBytes()
                                + Objects.requireNonNull(execution.result()).size());
        if (!copying && bytes <= 2 * UPDATE_BYTES) {
            return;
        }
        if (creditBytes < (double) (CREDIT_MULTIPLE * bytes)) {
            throw Overload.REPAIR.refusal(known);
        }
        creditBytes -= (double) bytes;
    }

    public Stream<String> warnings() {
        return Stream.ofNullable(cause).map(known -> known + ": wait, or stop that replica");
    }

    private boolean isAhead(Laggard laggard) {
        long mostBytes = node.settings().repairBytes();
        long stateBytes = ledger.newestState().mostPinnedBytes();
        // A small state never costs its source too much, nor does one whose old pages can be evicted.
        long pinnedBytes =
                laggard.isCopying() && stateBytes > mostBytes ? ledger.overwrittenBytes() - overwrittenBefore : 0;
        if (pinnedBytes > mostBytes) {
            // The source has let go, and the copy begins again.
            overwrittenBefore = ledger.overwrittenBytes();
        }
        double waited = (double) (node.now() - sinceMicros);
        double part = waited / (waited + (double) halfMicros());
        return Math.max(laggard.logBytes() + takenBytes / 2, pinnedBytes)
                > (long) ((1 + part) * (double) mostBytes / 3);
    }

    private long halfMicros() {
        return Math.max(LEAST_HALF_MICROS, ledger.newestState().bytes() / COPIED_BYTES_PER_MICRO);
    }

    private String describe(Laggard laggard) {
        return "updates are held back until " + node.topology().nodeName(node.sibling(laggard.replica()))
                + " has copied its group's state";
    }
}
