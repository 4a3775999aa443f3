package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Settings;

/** The bounds on memory and traffic. They shrink with the heap, and with the distance between checkpoints. */
record Budget(Settings settings) {
    /** The size at which the log starts a new file. */
    long segmentBytes() {
        return 8 * settings.logUnitBytes();
    }

    /** What is kept behind a checkpoint for slow followers. */
    long tailBytes() {
        return Settings.LOG_TAIL_UNITS * settings.logUnitBytes();
    }

    /** The uncommitted tail at which a leader stops accepting proposals. */
    long uncommittedBytes() {
        return Settings.UNCOMMITTED_UNITS * settings.logUnitBytes();
    }

    /** What one follower may have been sent and not have acknowledged. */
    long windowBytes() {
        return 4 * settings.logUnitBytes();
    }

    /** The entries in one message, unless a single one is larger. */
    long appendBytes() {
        return settings.logUnitBytes();
    }

    /** What may be logged and kept for a follower while it copies the state. */
    long repairBytes() {
        return settings.repairBytes();
    }
}
