package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Settings;

/**
 * The bounds on memory and traffic. They shrink with the heap, and with the distance between checkpoints.
 *
 * @param segmentBytes the size at which the log starts a new file
 * @param tailBytes what is kept behind a checkpoint for slow followers
 * @param uncommittedBytes the uncommitted tail at which a leader stops accepting proposals
 * @param windowBytes what one follower may have been sent and not have acknowledged
 * @param appendBytes the entries in one message, unless a single one is larger
 * @param repairBytes what may be logged and kept for a follower while it copies the state
 */
record Budget(
        long segmentBytes,
        long tailBytes,
        long uncommittedBytes,
        long windowBytes,
        long appendBytes,
        long repairBytes) {
    static Budget of(Settings settings) {
        long unit = settings.logUnitBytes();
        return new Budget(
                8 * unit,
                Settings.LOG_TAIL_UNITS * unit,
                Settings.UNCOMMITTED_UNITS * unit,
                4 * unit,
                unit,
                settings.repairBytes());
    }
}
