package dev.stillframe.core.replica;

import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.node.Node;

/**
 * When a checkpoint is due. The log since the last one bounds the time of a restart, and the pages that it has changed cannot be
 * evicted. One that only cleans the page files rests for as long as the last one took, so it leaves updates half of the disk.
 */
final class CheckpointSchedule {
    private static final long LEAST_REST_MICROS = 200_000;

    private final Node node;
    private final Ledger ledger;
    private final Checkpoints checkpoints;
    private long beganAt;
    private long restUntil;

    CheckpointSchedule(Node node, Ledger ledger, Checkpoints checkpoints) {
        this.node = node;
        this.ledger = ledger;
        this.checkpoints = checkpoints;
    }

    boolean isDue(long loggedBytes) {
        return loggedBytes >= node.settings().checkpointDistanceBytes()
                || checkpoints.cache().wantsSave()
                || (node.now() >= restUntil && wantsCleaning());
    }

    private boolean wantsCleaning() {
        AppliedBlock block = ledger.certifiedWithState();
        boolean wants =
                checkpoints.pages().wantsCleaning() || (block != null && checkpoints.hasNewDiscards(block.state()));
        // Asking searches the tree, which is too dear for every turn.
        restUntil = wants ? restUntil : node.now() + LEAST_REST_MICROS;
        return wants;
    }

    void began() {
        beganAt = node.now();
    }

    void ended() {
        restUntil = node.now() + Math.max(LEAST_REST_MICROS, node.now() - beganAt);
    }
}
