package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.PinnedState;
import dev.stillframe.core.group.state.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The window of recent snapshots. Up to the certified height they are final and may be served. Beyond it, up to the
 * tip, they come from log entries that a new leader may still replace.
 *
 * <p>A replay runs far ahead of certification, and cannot keep all that it passes. The window then moves on without the
 * certified height, and nothing is served until a height in the window is certified. That height's state would keep all
 * that the replay overwrites, so the ledger can {@linkplain #releaseCertified let go} of it.
 *
 * <p>A leader and its reproducer make a state for every block, and few of those are read once they are no longer the newest. So
 * older heights keep about one state a second, as on any follower, and those that no read may use any more keep fewer still.
 */
public final class Ledger {
    private static final int MOST_UNCERTIFIED = 4096;

    /** Every state is kept for as long as the frames of reads are old while no group is late. The gaps take a few milliseconds to work out. */
    private static final Thinning.Rule RECENT = new Thinning.Rule(250_000, 1_000_000, 128 << 10, 0);

    /** Only proofs, backups and copies of tables ask for older heights, and seldom. A gap has no more changes than a follower applies at a time. */
    private static final Thinning.Rule STALE = new Thinning.Rule(2_000_000, 4_500_000, 512 << 10, 64 << 10);

    /** The window's room holds at least so many gaps. */
    private static final int LEAST_GAPS = 4;

    private final Owner owner = Owner.current();
    private final long windowMicros;
    private final Settings settings;
    private final List<AppliedBlock> blocks = new ArrayList<>();
    private final List<Thinning> thinnings;
    private AppliedBlock certified;

    /** The newest height whose state has been worked out. The oldest height has its state too. */
    private AppliedBlock applied;

    private boolean released;
    private long unappliedBytes;
    private boolean damaged;
    private long retainedBytes;
    private final AtomicLong resets = new AtomicLong();
    private long overwrittenBytes;
    private long replacedAt;
    private long diskBytes = Long.MAX_VALUE;
    private LongConsumer onDropping = _ -> {};

    /** Age drops nothing until the window begins after this stamp, since the heights before it have no state to go on from. */
    private long nextStateStamp;

    public Ledger(Settings settings, AppliedBlock base) {
        this.windowMicros = settings.limits().micros(Limit.SNAPSHOT_WINDOW_MS);
        this.thinnings = List.of(new Thinning(RECENT, windowMicros), new Thinning(STALE, windowMicros));
        this.settings = settings;
        this.certified = base;
        this.applied = base;
        blocks.add(base);
        base.ledger = this;
    }

    public AppliedBlock oldest() {
        owner.check();
        return blocks.getFirst();
    }

    public AppliedBlock certified() {
        owner.check();
        return certified;
    }

    /** Whether the window has moved on without the certified height. */
    public boolean hasPassedCertified() {
        return certified.height() < oldest().height();
    }

    /** If the window has passed the certified height, keeps only its header, with an empty state that nobody may serve. */
    public void releaseCertified() {
        if (!released && hasPassedCertified()) {
            released = true;
            certified = AppliedBlock.base(certified.header(), Snapshot.EMPTY);
        }
    }

    public boolean hasCertifiedState() {
        return !released;
    }

    public AppliedBlock tip() {
        owner.check();
        return blocks.getLast();
    }

    /** The newest state that costs nothing. It may be a second behind the tip's, but has the same deployment and jars unless a block waits for pages. */
    public Snapshot newestState() {
        owner.check();
        return applied.state();
    }

    /** The newest certified height whose state costs nothing, if the window has one. */
    public @Nullable AppliedBlock certifiedWithState() {
        for (int i = indexOf(certified.height()); i >= 0; i--) {
            if (blocks.get(i).hasState()) {
                return blocks.get(i);
            }
        }
        return null;
    }

    /** The newest certified height whose state has been asked for, as that of each block which changes the deployment is. */
    public AppliedBlock lastCertifiedInUse() {
        for (int i = indexOf(certified.height()); i >= 0; i--) {
            if (blocks.get(i).hasState() || blocks.get(i).isDeferred()) {
                return blocks.get(i);
            }
        }
        return certified;
    }

    public long unappliedHeights() {
        return tip().height() - applied.height();
    }

    public long unappliedBytes() {
        return unappliedBytes;
    }

    public void noteDamage() {
        owner.check();
        damaged = true;
    }

    /** Whether the state has been found to differ from what the log says, since the last {@link #reset}. */
    public boolean isDamaged() {
        return damaged;
    }

    public long retainedBytes() {
        return retainedBytes;
    }

    /** All that blocks have copied or replaced so far, counted as each is applied. Only differences mean anything. */
    public long overwrittenBytes() {
        return overwrittenBytes;
    }

    /** The state of a height that has one, for somebody who may keep it for longer than the window does. */
    public PinnedState pin(AppliedBlock block) {
        Checkpoint checkpoint = block.checkpoint();
        long since = blocks.stream()
                .filter(later -> later.height() > block.height())
                .mapToLong(AppliedBlock::copiedBytes)
                .sum();
        long before = overwrittenBytes - since;
        long height = block.height();
        // While that is the certified state it is kept anyway, and a group may need its copy to certify another.
        return new PinnedState(
                checkpoint, () -> !released && certified.height() == height ? 0 : overwrittenBytes - before);
    }

    /** The stamp of the last {@link #reset}. What was read at frames up to it may have come from a damaged state. */
    public long replacedAt() {
        return replacedAt;
    }

    public @Nullable AppliedBlock atHeight(long height) {
        return height < oldest().height() || height > tip().height() ? null : blocks.get(indexOf(height));
    }

    public boolean hasSealed(long frame) {
        owner.check();
        return certified.stamp() >= frame;
    }

    /** The last height stamped at or before a frame, or null if the frame is not sealed or has left the window. */
    public @Nullable AppliedBlock atFrame(long frame) {
        if (!hasSealed(frame) || frame < oldest().stamp()) {
            return null;
        }
        // Frames are nearly always a block or two old, so the search gallops back from the newest.
        int high = indexOf(certified.height());
        int low = high;
        for (int step = 1; blocks.get(low).stamp() > frame; step *= 2) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (blocks.get(middle).stamp() <= frame) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return blocks.get(low);
    }

    public void append(AppliedBlock block) {
        if (block.height() != tip().height() + 1 || block.stamp() <= tip().stamp()) {
            throw new IllegalStateException("height " + block.height() + " does not follow " + tip().height());
        }
        blocks.add(block);
        retainedBytes += block.retainedBytes();
        overwrittenBytes += block.copiedBytes();
        block.ledger = this;
        if (block.hasState()) {
            applied = block;
            unappliedBytes = 0;
        } else {
            unappliedBytes += block.entryBytes();
        }
        dropExcess();
        if (block.height() - Math.max(certified.height(), oldest().height()) > MOST_UNCERTIFIED) {
            dropOldest(block.height() - MOST_UNCERTIFIED / 2, Long.MAX_VALUE);
        }
    }

    /**
     * Drops the heights whose log entries were replaced, and perhaps more, which must then be applied again. Returns false,
     * and changes nothing, if it has no state from before them, and so must be {@link #reset}.
     */
    public boolean truncateFrom(long height) {
        if (height <= certified.height()) {
            throw new IllegalStateException("the log lost certified height " + height);
        }
        if (height <= oldest().height()) {
            var _ = certified.state();
            if (released || certified.isDeferred()) {
                return false;
            }
            reset(certified);
        }
        while (tip().height() >= height) {
            tip().ledger = null;
            retainedBytes -= blocks.removeLast().retainedBytes();
        }
        findApplied();
        return true;
    }

    /** Old snapshots keep deleted page files open, so the disk bounds their bytes as the heap does. */
    public void fitDisk(long mostRetainedBytes) {
        diskBytes = mostRetainedBytes;
    }

    /** Tells its one listener which height is about to become the oldest, while those before it are still there. */
    public void beforeDropping(LongConsumer listener) {
        onDropping = listener;
    }

    /** Does nothing for a height that has left the window. A later one will cover it. */
    public void certify(long height) {
        owner.check();
        if (height > certified.height() && height >= oldest().height()) {
            certified = blocks.get(indexOf(height));
            released = false;

            for (Thinning thinning : thinnings) {
                thinning.advance(blocks, certified.stamp(), mostRetainedBytes() / LEAST_GAPS);
            }
            if (certified.stamp() - windowMicros > nextStateStamp || hasExcess()) {
                dropOldest(height, certified.stamp() - windowMicros);
            }
        }
    }

    /** Starts again from a certified state that came from a peer. */
    public void reset(AppliedBlock base) {
        owner.check();
        resets.incrementAndGet();
        overwrittenBytes += applied.state().bytes();
        blocks.forEach(block -> block.ledger = null);
        blocks.clear();
        blocks.add(base);
        base.ledger = this;
        applied = base;
        unappliedBytes = 0;
        damaged = !base.isSound();
        certified = base;
        released = false;
        retainedBytes = 0;
        thinnings.forEach(Thinning::restart);
        nextStateStamp = 0;
        replacedAt = Math.max(replacedAt, base.stamp());
    }

    /** Any thread may ask. What is kept by height holds only while this stays, since a peer's state may be of another history. */
    public long resets() {
        return resets.get();
    }

    void checkOwner() {
        owner.check();
    }

    /** Hears that the state of a height in the window has been worked out. */
    void applied(AppliedBlock block, long copiedBytes) {
        owner.check();
        if (block.height() > oldest().height()) {
            retainedBytes += copiedBytes;
        }
        overwrittenBytes += copiedBytes;
        damaged |= !block.isSound();
        nextStateStamp = Math.min(nextStateStamp, block.stamp());
        if (block.height() > applied.height()) {
            findApplied();
        }
    }

    /** Moves the window on if it has grown too large, whether or not that passes the certified height. */
    public void dropExcess() {
        if (retainedBytes > 2 * settings.heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT)) {
            dropOldest(tip().height(), Long.MIN_VALUE);
        }
    }

    private void findApplied() {
        unappliedBytes = 0;
        for (AppliedBlock block : blocks.reversed()) {
            if (block.hasState()) {
                applied = block;
                return;
            }
            unappliedBytes += block.entryBytes();
        }
        throw new IllegalStateException("the oldest height has no state");
    }

    private boolean hasExcess() {
        return retainedBytes > mostRetainedBytes();
    }

    private long mostRetainedBytes() {
        return Math.min(diskBytes, settings.heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT));
    }

    /** Drops heights below one, while they take too many bytes or serve no frame from {@code oldestFrame} on. */
    private void dropOldest(long below, long oldestFrame) {
        int dropped = 0;
        while (blocks.get(dropped).height() < below
                && (hasExcess() || blocks.get(dropped + 1).stamp() < oldestFrame)) {
            retainedBytes -= blocks.get(++dropped).retainedBytes();
        }
        // Later states are worked out from the oldest.
        while (!blocks.get(dropped).hasState()) {
            retainedBytes += blocks.get(dropped--).retainedBytes();
        }
        if (dropped > 0) {
            onDropping.accept(blocks.get(dropped).height());
            blocks.subList(0, dropped).clear();
        }
        int next = 1;
        while (next < blocks.size() && !blocks.get(next).hasState()) {
            next++;
        }
        nextStateStamp = next <= indexOf(certified.height()) ? blocks.get(next).stamp() : 0;
    }

    private int indexOf(long height) {
        return Math.toIntExact(height - oldest().height());
    }
}
