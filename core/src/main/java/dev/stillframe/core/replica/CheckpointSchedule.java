package dev.stillframe.core.replica;

import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.runtime.node.Node;

/**
 * When a checkpoint is due. The log since the last one bounds the time of a restart, and the pages that it has changed cannot be
 * evicted. One that only cleans the page files rests for as long as the last one took, so it leaves updates half of the disk.
 */
final class CheckpointSchedule {
    private static final long LEAST_REST_MICROS = 200_000;

    private final Node node;
    private final Checkpoints checkpoints;
    private long beganAt;
    private long restUntil;

    CheckpointSchedule(Node node, Checkpoints checkpoints) {
        this.node = node;
        this.checkpoints = checkpoints;
    }

    boolean isDue(long loggedBytes) {
        return loggedBytes >= node.settings().checkpointDistanceBytes()
                || checkpoints.cache().wantsSave()
                || (node.now() >= restUntil && checkpoints.pages().wantsCleaning());
    }

    void began() {
        beganAt = node.now();
    }

    void ended() {
        restUntil = node.now() + Math.max(LEAST_REST_MICROS, node.now() - beganAt);
    }
}
