package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out whether the rows that a reader has kept of a group are of any use. They are if a replica has the block after their header,
 * since that names the header's digest. It asks the replicas in turn, whose logs reach back by different lengths.
 */
final class Resumption {
    private static final long PATIENCE_MICROS = 300_000;

    /** A replica that has not come as far as the header says nothing. So a group that goes on sealing for this long has answered too. */
    private static final long MOST_SEALING_MICROS = 4_000_000;

    final int group;
    final Header kept;

    private final Node node;
    private final Set<Integer> refusers = new HashSet<>();
    private int asked = Topology.NO_NODE;
    private int asks;
    private long askAt;
    private long seal;
    private long sealedAt;
    private long sealingMicros;

    Resumption(Node node, int group, Header kept) {
        this.node = node;
        this.group = group;
        this.kept = kept;
        this.asks = Math.floorMod(node.self() + group, node.topology().voting());
        this.sealedAt = node.now();
    }

    /** Returns whether the message goes on from the kept header. */
    boolean isContinuedBy(int from, Blocks message) {
        Header next = message.blocks().stream()
                .map(Blocks.Block::header)
                .filter(header -> header.height() == kept.height() + 1)
                .findFirst()
                .orElse(null);
        if (next != null && Arrays.equals(next.previous(), kept.digest())) {
            return true;
        }
        if ((next != null || message.base() != null) && refusers.add(from) && from == asked) {
            askAt = node.now();
        }
        return false;
    }

    /** Asks the next replica if it is time, and returns false once the rows are to be given up. */
    boolean turn(long newestSeal) {
        if (newestSeal != seal) {
            sealingMicros += Math.min(node.now() - sealedAt, PATIENCE_MICROS);
            seal = newestSeal;
            sealedAt = node.now();
        }
        List<Integer> left = node.topology().votersOf(group).stream()
                .filter(replica -> !refusers.contains(replica))
                .toList();
        if (left.isEmpty() || sealingMicros > MOST_SEALING_MICROS) {
            return false;
        }
        if (node.timers().isDue(askAt)) {
            int next = left.get(asks++ % left.size());
            leaveAllBut(next);
            asked = next;
            askAt = node.now() + PATIENCE_MICROS;
            node.send(next, new Subscribe(Subscribe.Kind.START, kept.height()));
            node.timers().wakeAt(askAt);
        }
        return true;
    }

    /** Ends the subscription that it has, unless that is to this replica. */
    void leaveAllBut(int replica) {
        if (asked != replica && asked != Topology.NO_NODE && node.topology().hasNode(asked)) {
            node.send(asked, new Subscribe(Subscribe.Kind.STOP, Subscribe.NO_HEIGHT));
        }
    }

    /** For how long there has been no sign that the group is up. */
    long silentMicros() {
        return node.now() - sealedAt;
    }
}
