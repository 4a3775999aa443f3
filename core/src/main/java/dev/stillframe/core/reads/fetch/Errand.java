package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.chain.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Lookups of one group at one frame. A lane gathers them, and then only the replica's thread changes it. */
public final class Errand {
    private static final int MOST_ROWS = 512;

    /** A scan can cost its server as much as hundreds of rows, and is served whole. */
    private static final int MOST_RANGES = 16;

    final int group;
    final long frame;
    private final List<Lookup> rows = new ArrayList<>();
    private final List<Lookup> ranges = new ArrayList<>(0);
    private final BiConsumer<Errand, Fetched> done;
    long deadlineAt;

    /** Whether this node's store is about to have the frame, and so probably the rows. */
    final boolean awaitsFeed;

    // Its tries, once it is under way.
    long round;
    long id;
    int replica;
    int tries;
    int tooOld;
    int busy;
    boolean turnedDown;
    long firstSentAt;
    long sentAt;
    long retryAt;

    /** {@code done} is called at most once, on the replica's thread, and not after every lookup's deadline. */
    public Errand(int group, long frame, boolean awaitsFeed, BiConsumer<Errand, Fetched> done) {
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

    Fetch message(long now) {
        List<byte[]> keys = new ArrayList<>(rows.size());
        rows.forEach(row -> keys.add(row.key()));
        List<Fetch.Scan> scans = new ArrayList<>(ranges.size());
        for (Lookup range : ranges) {
            scans.add(new Fetch.Scan(range.range(), Math.clamp(range.maxBytes(), 0, Fetch.MOST_SCAN_BYTES)));
        }
        return new Fetch(id, frame, Math.max(0, deadlineAt - now), keys, scans);
    }

    /** Reads a {@link Fetch}'s answer, from after its id. */
    Fetched.Served parse(int from, Decoder in) {
        long height = in.varint();
        if (height < 0) {
            throw new MalformedException("a height is negative");
        }
        List<byte @Nullable []> values = new ArrayList<>(rows.size());
        while (values.size() < rows.size() && in.remaining() > 0) {
            values.add(in.optionalBytes());
        }
        List<List<Entry>> scans = new ArrayList<>(ranges.size());
        while (scans.size() < ranges.size() && in.remaining() > 0) {
            scans.add(in.list(entry -> new Entry(entry.bytes(), entry.bytes())));
        }
        return new Fetched.Served(from, height, values, scans);
    }

    void end(Fetched outcome) {
        done.accept(this, outcome);
    }
}
