package dev.stillframe.core.group.certify;

import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A follower's side of certification. */
public final class Reporter {
    private static final int MOST_WAITING = 64;

    private final Node node;
    private final Ledger ledger;

    private final Horizon horizon;
    private final long start;
    private final ArrayDeque<Mark> waiting = new ArrayDeque<>();
    private @Nullable Pulse newest;
    private long newestAt;
    private boolean echoOwed;
    private boolean reportedEager;
    private long acknowledgedIndex;
    private long reportedHeight;
    private boolean diverged;

    public Reporter(Node node, Ledger ledger, Horizon horizon) {
        this.node = node;
        this.ledger = ledger;

        this.horizon = horizon;
        this.start = node.host().random().nextLong();
    }

    /** Returns whether somebody waits for its echo, or for the height that it certifies. */
    public boolean receive(Pulse pulse) {
        if (newest != null && pulse.term() > newest.term()) {
            // A forced election may have lost these heights, and they would keep out every mark of the new history
            // below them.
            waiting.removeIf(mark -> mark.height() > pulse.certified().height());
        }
        if (newest == null
                || pulse.term() > newest.term()
                || (pulse.term() == newest.term() && pulse.sentAt() > newest.sentAt())) {
            newest = pulse;
            newestAt = node.now();
        }
        echoOwed |= pulse.urgent();
        if (pulse.start() == start) {
            horizon.contact(pulse.contactAt());
            horizon.anchor(pulse.sealed(), pulse.confirmedAt());
        }
        long known = waiting.isEmpty()
                ? ledger.certified().height()
                : waiting.getLast().height();
        if (pulse.term() == newest.term() && pulse.certified().height() > known) {
            if (waiting.size() == MOST_WAITING) {
                waiting.removeLast();
            }
            waiting.add(pulse.certified());
        }
        return echoOwed || (horizon.isEager() && !waiting.isEmpty());
    }

    /** Certifies each height that the leader has named and this replica has computed alike. */
    public void certify() {
        for (Iterator<Mark> marks = waiting.iterator(); marks.hasNext(); ) {
            Mark mark = marks.next();
            switch (mark.against(ledger)) {
                case AGREES -> ledger.certify(mark.height());
                case DIFFERS -> diverged = true;
                case UNKNOWN -> {}
            }
            if (mark.height() <= ledger.certified().height()) {
                marks.remove();
            } else if (mark.height() > ledger.tip().height()) {
                return;
            }
        }
    }

    /** Whether this replica's digest has differed from a certificate. */
    public boolean hasDiverged() {
        return diverged;
    }

    /** Hears that the state was replaced by a peer's. */
    public void rebuilt() {
        diverged = false;
    }

    /**
     * Rides on an acknowledgement, or follows one that left before its entries were applied.
     *
     * @param joined until then it echoes nothing, as it may have forgotten a vote for a later leader
     */
    public void report(int leader, long term, long lastIndex, boolean joined, int busyPercent) {
        long height = ledger.tip().height();
        boolean urgent = echoOwed || (horizon.isEager() && !reportedEager);
        if (node.outbox().isOpen(leader)) {
            acknowledgedIndex = lastIndex;
        } else if (!urgent && (height == reportedHeight || reportedHeight >= acknowledgedIndex)) {
            return;
        }
        reportedHeight = height;
        reportedEager = horizon.isEager();
        echoOwed = false;
        long echo = joined && newest != null && newest.term() == term ? newest.sentAt() : 0;
        node.send(
                leader,
                new Report(
                        term,
                        Mark.of(ledger.tip()),
                        start,
                        node.now(),
                        echo,
                        echo == 0 ? 0 : node.now() - newestAt,
                        reportedEager,
                        busyPercent,
                        node.host().software().mark()));
    }
}
