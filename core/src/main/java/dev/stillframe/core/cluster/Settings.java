package dev.stillframe.core.cluster;

/**
 * What one replica is told at its start.
 *
 * @param self its node number
 * @param tokenSecret the cluster's secret, which authenticates tokens
 * @param signingKey its 32-byte Ed25519 private key
 * @param heapBytes the heap that the limits' shares refer to
 */
public record Settings(
        Topology topology, int self, Limits limits, byte[] tokenSecret, byte[] signingKey, long heapBytes) {
    /** What a log keeps behind a checkpoint, and what it may hold uncommitted, in {@link #logUnitBytes}. */
    public static final int LOG_TAIL_UNITS = 8;

    public static final int UNCOMMITTED_UNITS = 16;

    public int group() {
        return topology.groupOf(self);
    }

    public int replica() {
        return topology.replicaOf(self);
    }

    /** Whether the cluster is so large that messages cross a {@link Grid}. */
    public boolean hasGrid() {
        return topology.groups() > limits.get(Limit.MESH_GROUPS);
    }

    public long blockIntervalMicros() {
        return limits.micros(hasGrid() ? Limit.GRID_BLOCK_INTERVAL_MS : Limit.BLOCK_INTERVAL_MS);
    }

    /** A limit that is set as a share of the heap. */
    public long heapShareBytes(Limit limit) {
        return heapBytes / 100 * limits.get(limit);
    }

    /** The unit of the log's bounds. It shrinks with the heap, and with the distance between checkpoints. */
    public long logUnitBytes() {
        return Math.clamp(Math.min(heapBytes / 256, limits.get(Limit.CHECKPOINT_BYTES) / 8), 256, 1 << 20);
    }

    /** What is logged between checkpoints. Replaying it should cost little beside loading one. Siblings are staggered. */
    public long checkpointDistanceBytes(long stateBytes) {
        long least = Math.max(limits.get(Limit.CHECKPOINT_BYTES), stateBytes / 8);
        return least + least * replica() / topology.replicas();
    }
}
