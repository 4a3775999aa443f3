package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.reads.chain.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Lookups of one group at one frame. A lane gathers them, and lends it to the replica's thread until it ends. */
public final class FetchBatch {
    static final int MOST_ROWS = 512;

    /** A scan can cost its server as much as hundreds of rows, and is served whole. */
    private static final int MOST_RANGES = 16;

    final int group;
    final long frame;
    private final List<Lookup> rows = new ArrayList<>();
    private final List<Lookup> ranges = new ArrayList<>(0);
    private final BiConsumer<FetchBatch, Fetched> done;
    long deadlineAt;

    /** Whether this node's store is about to have the frame, and so probably the rows. */
    final boolean awaitsFeed;

    /** Whether some of its rows are of this node's own group, and lie on disk. A lane cannot wait for those. */
    boolean needsDisk;

    /** {@code done} is called at most once, on the replica's thread, and not after every lookup's deadline. */
    public FetchBatch(int group, long frame, boolean awaitsFeed, BiConsumer<FetchBatch, Fetched> done) {
        this.group = group;
        this.frame = frame;
        this.awaitsFeed = awaitsFeed;
        this.done = done;
    }

    public boolean takes(Lookup lookup) {
        return lookup.group() == group
                && lookup.frame() == frame
                && (lookup.scans() ? ranges.size() < MOST_RANGES : rows.size() < MOST_ROWS);
    }

    public void add(Lookup lookup) {
        (lookup.scans() ? ranges : rows).add(lookup);
        deadlineAt = Math.max(deadlineAt, lookup.deadlineAt());
    }

    public void needDisk() {
        needsDisk = true;
    }

    /** Drops what nobody waits for any more, and returns whether that was all. */
    public boolean prune() {
        rows.removeIf(lookup -> !lookup.isWanted());
        ranges.removeIf(lookup -> !lookup.isWanted());
        return rows.isEmpty() && ranges.isEmpty();
    }

    public int group() {
        return group;
    }

    public long frame() {
        return frame;
    }

    public List<Lookup> rows() {
        return rows;
    }

    public List<Lookup> ranges() {
        return ranges;
    }

    /** The same lookups, whose outcome another hears. */
    FetchBatch endingWith(Consumer<Fetched> other) {
        var twin = new FetchBatch(group, frame, awaitsFeed, (_, outcome) -> other.accept(outcome));
        twin.rows.addAll(rows);
        twin.ranges.addAll(ranges);
        twin.deadlineAt = deadlineAt;
        twin.needsDisk = needsDisk;
        return twin;
    }

    void end(Fetched outcome) {
        done.accept(this, outcome);
    }
}
