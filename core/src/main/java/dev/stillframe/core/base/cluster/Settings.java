package dev.stillframe.core.base.cluster;

/** What one node is told at its start. Only its topology, its secrets and its budget of memory change later. Any thread may read it. */
public final class Settings {
    /** What a log keeps behind a checkpoint, and what it may hold uncommitted, in {@link #logUnitBytes}. */
    public static final int LOG_TAIL_UNITS = 8;

    public static final int UNCOMMITTED_UNITS = 16;

    /** The share of a voter's heap for the branches of its store, whose rows lie outside the heap. */
    public static final int STORE_HEAP_PERCENT = 13;

    /** The share for the recent changes that clients may follow. */
    public static final int CHANGES_HEAP_PERCENT = 2;

    /** A node has room for this many, or for twice as many as the cluster had at its start. */
    public static final int LEAST_GROUP_ROOM = 64;

    public static final int LEAST_NODE_ROOM = 512;

    private static final int REPAIR_HEAP_PERCENT = 15;

    private final int self;
    private final Limits limits;
    private final byte[] signingKey;
    private final int groupRoom;
    private final int nodeRoom;
    private volatile Topology topology;
    private volatile Secrets secrets;
    private volatile long heapBytes;
    private volatile long storeBytes;
    private volatile long checkpointBytes;

    // What its node's other replicas can spare for its idempotency keys, and how much of that those take.
    private volatile long offeredBytes;
    private volatile long borrowedBytes;

    /** With a store of a quarter of the heap's size. */
    public Settings(Topology topology, int self, Limits limits, byte[] tokenSecret, byte[] signingKey, long heapBytes) {
        this(topology, self, limits, tokenSecret, signingKey, heapBytes, heapBytes / 4);
    }

    public Settings(
            Topology topology,
            int self,
            Limits limits,
            byte[] tokenSecret,
            byte[] signingKey,
            long heapBytes,
            long storeBytes) {
        this.topology = topology;
        this.self = self;
        this.limits = limits;
        this.secrets = Secrets.of(tokenSecret);
        this.signingKey = signingKey;
        this.heapBytes = heapBytes;
        this.storeBytes = storeBytes;
        this.checkpointBytes = limits.get(Limit.CHECKPOINT_BYTES);
        this.groupRoom = Math.max(LEAST_GROUP_ROOM, 2 * topology.groupBound());
        this.nodeRoom = Math.max(LEAST_NODE_ROOM, 2 * topology.nodes());
    }

    /** The current one. Ask again for each use, and keep none in a field. */
    public Topology topology() {
        return topology;
    }

    /** Whether its arrays have room for that topology. If not, it must start again to take it. */
    public boolean hasRoomFor(Topology later) {
        return later.groupBound() <= groupRoom && later.nodes() <= nodeRoom;
    }

    /** Only the replica calls this, on its own thread. */
    public void adopt(Topology later) {
        if (later.epoch() <= topology.epoch() || !later.hasNode(self) || !hasRoomFor(later)) {
            throw new IllegalArgumentException(topology.nodeName(self) + " cannot go on to " + later);
        }
        topology = later;
    }

    /** Every group's number is below this for as long as the node runs, so it is the size for an array of groups. */
    public int groupRoom() {
        return groupRoom;
    }

    /** The same for nodes. */
    public int nodeRoom() {
        return nodeRoom;
    }

    /** Its node number. */
    public int self() {
        return self;
    }

    public Limits limits() {
        return limits;
    }

    /** The current ones. Ask again for each use. */
    public Secrets secrets() {
        return secrets;
    }

    public void rotate(Secrets later) {
        secrets = later;
    }

    /** The secret that the cluster began with. Its hashes name the cluster, whatever has been rotated since. */
    public byte[] foundingSecret() {
        return secrets.founding();
    }

    /** Its 32-byte Ed25519 private key. */
    public byte[] signingKey() {
        return signingKey;
    }

    /** Takes the budget of memory that a new start would be given, as when its node has gained or lost replicas. */
    public void resize(Settings fresh) {
        heapBytes = fresh.heapBytes;
        storeBytes = Math.min(storeBytes, fresh.storeBytes);
        checkpointBytes = fresh.checkpointBytes;
    }

    /** The heap that the limits' shares refer to. Ask again for each use, and so for every share. */
    public long heapBytes() {
        return heapBytes;
    }

    /** The most that its store of rows may take, outside the heap. */
    public long storeBytes() {
        return storeBytes;
    }

    /** False for a reader with no vote. */
    public boolean hasGroup() {
        return group() != Topology.NO_GROUP;
    }

    /** Whether it is a majority by itself. In a group that is shrinking to one, another replica may still think that it leads. */
    public boolean isSoleVoter() {
        return hasGroup() && topology().voting() == 1 && replica() == 0;
    }

    /** It may gain or lose the role while it runs. */
    public boolean isReader() {
        return topology.isReader(self);
    }

    /** {@link Topology#NO_GROUP} for a reader with no vote. */
    public int group() {
        return topology.groupOf(self);
    }

    public int replica() {
        return topology.replicaOf(self);
    }

    public long blockIntervalMicros() {
        return limits.micros(Limit.BLOCK_INTERVAL_MS);
    }

    /** A limit that is set as a share of the heap. */
    public long heapShareBytes(Limit limit) {
        return heapBytes / 100 * limits.get(limit);
    }

    /** The most for several applications' code together. It leaves a replica room for its state, which a seat with no group lacks. */
    public long codeShareBytes() {
        return hasGroup() ? heapBytes / 3 : Long.MAX_VALUE;
    }

    /** The most log that a leader keeps for a replica that is copying the state, and the most that the copy may pin. */
    public long repairBytes() {
        return heapBytes / 100 * REPAIR_HEAP_PERCENT;
    }

    /** The unit of the log's bounds. It shrinks with the heap, and with the distance between checkpoints. */
    public long logUnitBytes() {
        return Math.clamp(Math.min(heapBytes / 256, checkpointBytes / 8), 256, 1 << 20);
    }

    /** What is logged between checkpoints, at any size of the state. Siblings are staggered. */
    public long checkpointDistanceBytes() {
        long least = checkpointBytes;
        return least + least * replica() / topology.replicas();
    }

    /** The most that its idempotency keys may take now. */
    public long keyRoomBytes() {
        return heapShareBytes(Limit.IDEMPOTENCY_HEAP_PERCENT) + offeredBytes;
    }

    /** See {@link Memory#keysTake}. */
    void borrow(long offered, long taken) {
        offeredBytes = offered;
        borrowedBytes = taken;
    }

    long borrowedBytes() {
        return borrowedBytes;
    }

    /** The heap for the part of its state that a replica keeps in memory. */
    public long pageCacheBytes() {
        return Math.min(
                limits.get(Limit.PAGE_CACHE_KIB) << 10, heapShareBytes(Limit.STATE_HEAP_PERCENT) + borrowedBytes);
    }
}
