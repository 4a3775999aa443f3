package dev.stillframe.core.reads.feed;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes a dozen groups' blocks on to the other readers, each round in one batch. A batch costs far more than its blocks,
 * and without relays there is one for each block and reader. Holding blocks until their round is whole delays no frame,
 * since a frame waits for its last group anyway. A group that has missed a round is not waited for until it has caught up.
 */
final class FeedRelay {
    /** How long blocks wait for a late group's. It is well within a subscriber's patience. */
    private static final long HOLD_MICROS = 10_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Node node;
    private final List<Outlet> outlets = new ArrayList<>();

    /** The stamp that all but the late groups had reached when blocks were last sent. */
    private long sentRound;

    private long heldUntil = NEVER;

    FeedRelay(Node node) {
        this.node = node;
    }

    /**
     * Opens or closes a feed's outlet, as its {@link RelayPlan} has it. A voter's own group has its {@link FeedServer}.
     *
     * @param filling whether this node is new, and copying its rows or compiling its code, so that its long turns would hold up every reader's frames
     */
    void review(Feed feed, boolean filling) {
        if (filling || feed.relay() != node.self() || feed.group == node.group()) {
            close(feed);
        } else if (feed.outlet == null) {
            feed.outlet = new Outlet(node, feed);
            outlets.add(feed.outlet);
        }
    }

    void close(Feed feed) {
        Outlet outlet = feed.outlet;
        if (outlet != null) {
            outlet.refuseAll();
            outlets.remove(outlet);
            feed.outlet = null;
        }
    }

    /** Sends what is held, if its round is whole or it has waited long enough. */
    void turn() {
        // The stamps of one round lie close together, and those of the next are at least an interval later.
        long margin = node.settings().blockIntervalMicros() / 2;
        long round = NEVER;
        boolean news = false;
        boolean urgent = false;
        for (Outlet outlet : outlets) {
            boolean late = outlet.feed.stamp() < sentRound - margin || outlet.feed.isSilent();
            round = late ? round : Math.min(round, outlet.feed.stamp());
            news |= outlet.hasNews();
            urgent |= outlet.isUrgent() || (!late && outlet.sentStamp() < sentRound - margin);
        }
        if (!news) {
            return;
        }
        heldUntil = Math.min(heldUntil, node.now() + HOLD_MICROS);
        if (round - margin >= sentRound) {
            sentRound = round == NEVER ? sentRound : round;
        } else if (node.timers().isDue(heldUntil)) {
            sentRound = Math.max(sentRound, middleStamp());
        } else if (!urgent) {
            return;
        }
        heldUntil = NEVER;
        outlets.forEach(Outlet::send);
    }

    private long middleStamp() {
        return outlets.stream()
                .mapToLong(outlet -> outlet.feed.stamp())
                .sorted()
                .toArray()[outlets.size() / 2];
    }

    int subscriptions() {
        return outlets.stream().mapToInt(Outlet::subscribers).sum();
    }
}
