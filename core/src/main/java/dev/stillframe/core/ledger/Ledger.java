package dev.stillframe.core.ledger;

import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Settings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The window of recent snapshots. Up to the certified height they are final and may be served. Beyond it, up to the
 * tip, they come from log entries that a new leader may still replace.
 *
 * <p>A replay runs far ahead of certification, and cannot keep all that it passes. The window then moves on without the
 * certified height, and nothing is served until a height in the window is certified.
 */
public final class Ledger {
    private static final int MOST_UNCERTIFIED = 4096;

    private final long windowMicros;
    private final long windowBytes;
    private final List<AppliedBlock> blocks = new ArrayList<>();
    private AppliedBlock certified;
    private long retainedBytes;
    private long replacedAt;

    public Ledger(Settings settings, AppliedBlock base) {
        this.windowMicros = settings.limits().micros(Limit.SNAPSHOT_WINDOW_MS);
        this.windowBytes = settings.heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT);
        this.certified = base;
        blocks.add(base);
    }

    public AppliedBlock oldest() {
        return blocks.getFirst();
    }

    public AppliedBlock certified() {
        return certified;
    }

    public AppliedBlock tip() {
        return blocks.getLast();
    }

    public long retainedBytes() {
        return retainedBytes;
    }

    /** The stamp of the last {@link #reset}. What was read at frames up to it may have come from a damaged state. */
    public long replacedAt() {
        return replacedAt;
    }

    public @Nullable AppliedBlock atHeight(long height) {
        return height < oldest().height() || height > tip().height() ? null : blocks.get(indexOf(height));
    }

    public boolean hasSealed(long frame) {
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
        retainedBytes += block.copiedBytes();
        if (retainedBytes > 2 * windowBytes) {
            dropOldest(block.height(), Long.MIN_VALUE);
        }
        if (block.height() - Math.max(certified.height(), oldest().height()) > MOST_UNCERTIFIED) {
            dropOldest(block.height() - MOST_UNCERTIFIED / 2, Long.MAX_VALUE);
        }
    }

    /** Drops the heights whose log entries were replaced, and perhaps more, which must then be applied again. */
    public void truncateFrom(long height) {
        if (height <= certified.height()) {
            throw new IllegalStateException("the log lost certified height " + height);
        }
        if (height <= oldest().height()) {
            reset(certified);
        }
        while (tip().height() >= height) {
            retainedBytes -= blocks.removeLast().copiedBytes();
        }
    }

    /** Does nothing for a height that has left the window. A later one will cover it. */
    public void certify(long height) {
        if (height > certified.height() && height >= oldest().height()) {
            certified = blocks.get(indexOf(height));
            dropOldest(height, certified.stamp() - windowMicros);
        }
    }

    /** Starts again from a certified state that came from a peer. */
    public void reset(AppliedBlock base) {
        blocks.clear();
        blocks.add(base);
        certified = base;
        retainedBytes = 0;
        replacedAt = Math.max(replacedAt, base.stamp());
    }

    /** Drops heights below one, while they take too many bytes or serve no frame from {@code oldestFrame} on. */
    private void dropOldest(long below, long oldestFrame) {
        int dropped = 0;
        while (blocks.get(dropped).height() < below
                && (retainedBytes > windowBytes || blocks.get(dropped + 1).stamp() < oldestFrame)) {
            retainedBytes -= blocks.get(++dropped).copiedBytes();
        }
        blocks.subList(0, dropped).clear();
    }

    private int indexOf(long height) {
        return Math.toIntExact(height - oldest().height());
    }
}
