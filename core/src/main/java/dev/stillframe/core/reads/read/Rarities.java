package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.node.Node;
import java.util.List;

/**
 * What lanes that rehearse would never meet among a sample of clients' reads. The JVM leaves out the branches that it has not seen taken,
 * and these reach into every method of the application, so the first of them would discard nearly all of its code. For the replica's thread.
 */
final class Rarities {
    private static final long INQUIRY_MICROS = 2_000_000;
    private static final long INQUIRY_GAP_MICROS = 10_000;
    private static final long LATENESS_GAP_MICROS = 25_000;

    private final Reads reads;
    private final Node node;
    private final Assignments lanes;
    private int inquired;
    private long inquireAt;
    private long lateAt;

    Rarities(Reads reads, Assignments lanes) {
        this.reads = reads;
        this.node = reads.node;
        this.lanes = lanes;
    }

    /** In every turn of a rehearsal. {@code inquiries} are sampled reads of updates. */
    void turn(List<Inquiry> inquiries) {
        if (!inquiries.isEmpty() && node.timers().isDue(inquireAt)) {
            inquire(inquiries.get(inquired++ % inquiries.size()));
        }
        if (node.now() >= lateAt) {
            lateAt = node.now() + LATENESS_GAP_MICROS;
            feignLateFeed();
        }
    }

    private void inquire(Inquiry sampled) {
        inquireAt = Long.MAX_VALUE;
        lanes.assign(
                sampled.at(reads.frames.stable()),
                Task.Sender.PEER,
                node.now() + INQUIRY_MICROS,
                _ -> inquireAt = node.now() + INQUIRY_GAP_MICROS);
    }

    private void feignLateFeed() {
        List<Integer> groups = node.topology().groupNumbers();
        int group = groups.get(node.host().random().nextInt(groups.size()));
        boolean stateToo = node.host().random().nextBoolean();
        for (Intake intake : lanes.intakes()) {
            if (intake.count() > 0) {
                Lane lane = intake.lane();
                lane.post(() -> lane.source.feignLateFeed(group, stateToo));
            }
        }
    }
}
