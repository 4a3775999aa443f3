package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A height, and the snapshot that its block left. A follower appends heights without applying them, and works out a
 * snapshot only when one is needed, from the last that it has. Only the replica's thread may call {@link #state}. Any
 * thread may use the snapshot, the header and the changes.
 */
public final class AppliedBlock {
    /** A snapshot that was worked out, and what keeping the one that it was made from costs. */
    public record Outcome(Snapshot state, long copiedBytes) {}

    /** The work of applying the heights up to one, which any thread may do. */
    public record Application(Snapshot base, List<Changes> changes, long height) {
        /** {@code roomy} is as in {@link Snapshot#edit(boolean)}. */
        public Outcome run(boolean roomy) {
            Draft draft = base.editInSlices(roomy, height);
            writeTo(draft);
            return new Outcome(draft.commit(), draft.copiedBytes());
        }

        private void writeTo(WritableRows rows) {
            changes.forEach(each -> each.applyTo(rows));
        }
    }

    private final Header header;
    private final byte[] digest;
    private final Changes changes;
    private final Changes internal;

    // Exactly one of these is null.
    private @Nullable Snapshot state;
    private @Nullable AppliedBlock previous;

    /** Stands in for a state that could not be worked out from the pages in memory. */
    private volatile @Nullable Snapshot deferred;

    private long copiedBytes;

    /** Hears when the state has been worked out, while the height is in its window. */
    @Nullable
    Ledger ledger;

    private AppliedBlock(Header header, Changes changes, Changes internal) {
        this(header, header.digest(), changes, internal);
    }

    private AppliedBlock(Header header, byte[] digest, Changes changes, Changes internal) {
        this.header = header;
        this.digest = digest;
        this.changes = changes;
        this.internal = internal;
        this.copiedBytes = (long) changes.bytes() + internal.bytes();
    }

    /** A height with nothing before it in the window. */
    public static AppliedBlock base(Header header, Snapshot state) {
        return of(header, Changes.NONE, Changes.NONE, new Outcome(state, 0));
    }

    /** A height whose state is known. */
    public static AppliedBlock of(Header header, Changes changes, Changes internal, Outcome outcome) {
        var block = new AppliedBlock(header, changes, internal);
        block.state = outcome.state();
        block.copiedBytes += outcome.copiedBytes();
        return block;
    }

    /** A height that has yet to be applied. */
    public static AppliedBlock after(AppliedBlock previous, Header header, Changes changes, Changes internal) {
        var block = new AppliedBlock(header, changes, internal);
        block.state = changes.isEmpty() && internal.isEmpty() ? previous.state : null;
        block.previous = block.state == null ? previous : null;
        return block;
    }

    /** Whether it has a state that can be made again from the one before, with no wait for the disk. */
    boolean mayLoseState() {
        return state != null && header.format() > 1 && !state.hasPagesOnDisk();
    }

    /**
     * The same height, which has yet to be applied again, to take its place between its neighbours. It is another object, since other
     * threads may be using this one. It counts for as much, since a state that is kept holds some of its copies.
     */
    AppliedBlock withoutState(AppliedBlock before, AppliedBlock after) {
        var block = new AppliedBlock(header, digest, changes, internal);
        block.previous = before;
        block.copiedBytes = copiedBytes;
        block.ledger = ledger;
        ledger = null;
        after.previous = after.previous == null ? null : block;
        return block;
    }

    /** The height that a checkpoint holds. */
    public static AppliedBlock of(Checkpoint checkpoint) {
        Header header = Header.read(new Decoder(checkpoint.header()));
        if (header.height() != checkpoint.height()
                || !Arrays.equals(header.root(), checkpoint.state().rootHash())) {
            throw new MalformedException(
                    "the state in the checkpoint of height " + checkpoint.height() + " is not that height's");
        }
        return base(header, checkpoint.state());
    }

    public Header header() {
        return header;
    }

    public byte[] digest() {
        return digest;
    }

    public long height() {
        return header.height();
    }

    public long stamp() {
        return header.stamp();
    }

    /** What the block did to the rows that reads use. Nothing for a base, or a header of format 1. */
    public Changes changes() {
        return changes;
    }

    /** What it did to receipts and message queues. */
    public Changes internal() {
        return internal;
    }

    /** It never waits for a page, and never misses one. Unless {@link #hasState} afterward, it is {@linkplain Snapshot#deferring deferred}. */
    public Snapshot state() {
        checkOwner();
        if (state == null && deferred == null) {
            Application application = application();
            try {
                take(application.run(false));
            } catch (PageMiss _) {
                deferred = application.base().deferring(height(), application::writeTo);
            }
        }
        return knownState();
    }

    /** Whether somebody has needed its state, which only a worker can work out. */
    public boolean isDeferred() {
        return deferred != null;
    }

    /** The state for another thread, which was handed this height after {@link #state} had been called. */
    public Snapshot knownState() {
        Snapshot standIn = deferred;
        return standIn != null
                ? standIn
                : Objects.requireNonNull(state, "a height was handed on before its state was worked out");
    }

    /** Whether {@link #state} costs nothing. */
    public boolean hasState() {
        return state != null;
    }

    /** Whether the state has the root that the replicas which made the block agreed on. */
    public boolean isSound() {
        return Arrays.equals(state().rootHash(), header.root());
    }

    /** What keeping the heights before this one costs. */
    public long copiedBytes() {
        return copiedBytes;
    }

    /** What remains to be done for {@link #state}. */
    public Application application() {
        ArrayDeque<Changes> steps = new ArrayDeque<>();
        AppliedBlock block = this;
        for (; block.previous != null; block = block.previous) {
            steps.addFirst(block.internal);
            steps.addFirst(block.changes);
        }
        return new Application(block.state(), List.copyOf(steps), height());
    }

    /** Takes a state that was worked out elsewhere, unless it has one. */
    public void take(Outcome outcome) {
        if (state == null) {
            state = outcome.state();
            deferred = null;
            previous = null;
            copiedBytes += outcome.copiedBytes();
            if (ledger != null) {
                ledger.applied(this, outcome.copiedBytes());
            }
        }
    }

    public Checkpoint checkpoint() {
        Encoder encoded = new Encoder();
        header.write(encoded);
        return new Checkpoint(height(), encoded.toBytes(), state());
    }

    private void checkOwner() {
        if (ledger != null) {
            ledger.checkOwner();
        }
    }

    /** {@link #copiedBytes}, and the rest of the log entry that its changes lie in. */
    long retainedBytes() {
        return copiedBytes + entryBytes() - changedBytes();
    }

    /** Its changes keep their whole log entry, with the updates' arguments and replies. */
    long entryBytes() {
        return Math.max(changedBytes(), Math.max(changes.heldBytes(), internal.heldBytes()));
    }

    long changedBytes() {
        return (long) changes.bytes() + internal.bytes();
    }
}
