package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.node.Node;
import java.util.List;

/** Plays sampled reads of updates on some lanes, one at a time, since they take other branches in every method. For the replica's thread. */
final class RehearsedInquiries {
    private static final long INQUIRY_MICROS = 2_000_000;
    private static final long GAP_MICROS = 10_000;

    private final Reads reads;
    private final Assignments lanes;
    private int played;
    private long nextAt;

    RehearsedInquiries(Reads reads, Assignments lanes) {
        this.reads = reads;
        this.lanes = lanes;
    }

    void turn(List<Inquiry> sample) {
        Node node = reads.node;
        if (!sample.isEmpty() && node.timers().isDue(nextAt)) {
            nextAt = Long.MAX_VALUE;
            lanes.assign(
                    sample.get(played++ % sample.size()).at(reads.frames.stable()),
                    Task.Sender.PEER,
                    node.now() + INQUIRY_MICROS,
                    _ -> nextAt = node.now() + GAP_MICROS);
        }
    }
}
