package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.chain.Lookup;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@link Fetch}, for all the errands of a round that want rows of one group at one frame. The replica's thread owns it. */
final class Trip {
    final int group;
    final long frame;
    final List<byte[]> keys = new ArrayList<>();
    long deadlineAt;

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

    private final List<FetchBatch> errands = new ArrayList<>();
    private final List<Fetch.Scan> scans = new ArrayList<>(0);

    Trip(FetchBatch first) {
        this.group = first.group;
        this.frame = first.frame;
        add(first);
    }

    /** Scans go alone, since a long one sends its whole fetch to a slower queue. */
    boolean takes(FetchBatch errand) {
        return errand.frame == frame
                && scans.isEmpty()
                && errand.ranges().isEmpty()
                && keys.size() + errand.rows().size() <= FetchBatch.MOST_ROWS;
    }

    void add(FetchBatch errand) {
        errands.add(errand);
        deadlineAt = Math.max(deadlineAt, errand.deadlineAt);
        for (Lookup row : errand.rows()) {
            keys.add(row.key());
        }
        for (Lookup range : errand.ranges()) {
            scans.add(new Fetch.Scan(range.range(), Math.clamp(range.maxBytes(), 0, Fetch.MOST_SCAN_BYTES)));
        }
    }

    int lookups() {
        return keys.size() + scans.size();
    }

    Fetch message(long now) {
        return new Fetch(id, frame, Math.max(0, deadlineAt - now), keys, scans);
    }

    /** Reads a {@link Fetch}'s answer, from after its id. */
    Fetched.Served parse(int from, Decoder in) {
        long height = in.varint();
        if (height < 0) {
            throw new MalformedException("a height is negative");
        }
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        while (values.size() < keys.size() && in.remaining() > 0) {
            values.add(in.optionalBytes());
        }
        List<List<Entry>> found = new ArrayList<>(scans.size());
        while (found.size() < scans.size() && in.remaining() > 0) {
            found.add(in.list(entry -> new Entry(entry.bytes(), entry.bytes())));
        }
        return new Fetched.Served(from, height, values, found);
    }

    /** Gives each errand its part, which is short or empty if the answer was full. */
    void end(Fetched.Served served) {
        int first = 0;
        for (FetchBatch errand : errands) {
            int end = Math.min(first + errand.rows().size(), served.values().size());
            errand.end(new Fetched.Served(
                    served.node(), served.height(), served.values().subList(first, end), served.scans()));
            first = end;
        }
    }

    void end(Fetched.Failed failed) {
        errands.forEach(errand -> errand.end(failed));
    }
}
