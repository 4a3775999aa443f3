package dev.stillframe.core.replica;

import static java.util.stream.Collectors.joining;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.link.Routes;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Optional;

/** What follows for a replica whose reads reach some nodes only through others. */
final class CutLinks {
    /** Updates that called reads this lately are taken to go on doing so. */
    private static final long LATELY_MICROS = 1_000_000;

    private static final int MOST_NAMED = 5;

    private boolean gaveWay;

    /**
     * A leader whose updates' reads pass through a follower hands the lead to that one. It then declines the lead until its links have
     * healed, so two that are each cut off from something do not trade it.
     */
    void giveWay(Node node, Raft raft, Inquiries inquiries) {
        Routes routes = node.outbox().routes();
        if (!routes.hasCuts()) {
            gaveWay = false;
            return;
        }
        gaveWay |= inquiries.hasSentSince(node.now() - LATELY_MICROS)
                && raft.shedLead(replica -> routes.bridgesCut(node.sibling(replica)));
        if (gaveWay) {
            raft.declineBriefly();
        }
    }

    static Optional<String> warning(Node node) {
        List<Integer> cut = node.outbox().routes().cutLinks();
        if (cut.isEmpty()) {
            return Optional.empty();
        }
        String names = cut.stream()
                .limit(MOST_NAMED)
                .map(node.topology()::nodeName)
                .collect(joining(", ", "", cut.size() > MOST_NAMED ? " and others" : ""));
        return Optional.of("it reaches " + names + " only through other nodes, so check the network between them");
    }
}
