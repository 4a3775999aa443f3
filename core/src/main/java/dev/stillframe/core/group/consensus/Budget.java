package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;

/** The bounds on memory and traffic. They shrink with the heap, and with the distance between checkpoints. */
record Budget(Settings settings) {
    /** The windows of the groups that one node leads add up to this. A link drops what is far beyond that. */
    private static final long LINK_BYTES = 6 << 20;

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
        Topology topology = settings.topology();
        int groups =
                Math.clamp(topology.heldBy(topology.holderOf(settings.self())).size(), 1, Topology.MOST_LED_TOGETHER);
        return Math.min(4 * settings.logUnitBytes(), LINK_BYTES / groups);
    }

    /** The entries in one message, unless a single one is larger. */
    long appendBytes() {
        return Math.min(settings.logUnitBytes(), windowBytes() / 2);
    }

    /** What may be logged and kept for a follower while it copies the state. */
    long repairBytes() {
        return settings.repairBytes();
    }
}
