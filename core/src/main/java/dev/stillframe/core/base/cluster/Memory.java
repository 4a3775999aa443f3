package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.HeapBytes;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Divides one budget of the {@link MemoryLedger}. A replica cannot refuse what its group has committed, so the state comes first, and then the
 * standing shares of the snapshots, the caches and the log. Calls, which it can refuse, share the rest: the room.
 *
 * <p>Each kind of call also has a bound of its own, so that it leaves some room for the others. Any thread may use this.
 */
public final class Memory {
    /** What {@link Settings#heapBytes} leaves out: the JVM's objects, the values in hand, and the least room. */
    private static final long RESERVE_BYTES = 48 << 20;

    /** A collector needs free pages to move objects into. */
    private static final int COLLECTOR_PERCENT = 4;

    private static final int LARGE_PERCENT_OF_ROOM = 60;
    private static final int SMALL_PERCENT_OF_ROOM = 15;
    private static final int HTTP_PERCENT_OF_ROOM = 25;

    /** Enough to read or write the largest value. */
    private static final long LEAST_LARGE_BYTES = 16 << 20;

    /** The constants for which every node has room. */
    public static final long LEAST_CODE_BYTES = LEAST_LARGE_BYTES;

    private static final long LEAST_SMALL_BYTES = 3 << 20;

    /** Enough to receive the largest jar, beside small calls. */
    private static final long LEAST_HTTP_BYTES = HeapBytes.of(Limits.MAX_JAR_BYTES) + (1 << 20);

    /** The JSON that every node can pass to a client, whatever its heap and its state. */
    public static final long LEAST_ANSWER_BYTES = Limits.MAX_JAR_BYTES;

    /** An answer may have to cross a link with its proof, and the largest batch is 64 MiB. */
    public static final long MOST_ANSWER_BYTES = 48 << 20;

    public static final long SMALL_CALL_BYTES = 256 << 10;

    /**
     * How often a jar or a reply is on one node's heap at once, at worst: as it came, in the block's two parts, the state, the
     * log entry, the proposal, and the buffers that grow to encode those and send them.
     */
    private static final int COPIES_IN_A_BLOCK = 12;

    /** Those of them that {@link Holder#OUTGOING} counts. */
    private static final int COPIES_OUTGOING = 3;

    /** A follower's JSON is on one node's heap twice while it is made, once while it is gathered, and twice as it arrives. */
    private static final int COPIES_OF_AN_EXPORT = 5;

    /** Enough for a page of rows, or for a large value as JSON. */
    private static final long LEAST_EXPORT_BYTES = 5 << 20;

    /** A leader's job that has fewer bytes than this beside it is nearly alone. */
    private static final long FEW_BYTES = 512 << 10;

    /** A reply that is sent again goes through no block, and so is copied this many times less often. */
    private static final int REPEAT_SAVING = 3;

    /** What holds memory for calls. Those before {@link #ANSWERS} take from the room. The rest have shares apart, and keep out no call. */
    public enum Holder {
        READS,
        UNPARSED,
        SUBMISSIONS,
        EARLY_COMMANDS,
        /** Updates that wait at a leader. Each sender bounds its own, but a leader has many senders. */
        JOBS,
        /** A leader's blocks that are not in its log yet, and the replies that it holds. */
        OUTGOING,
        /** The states that a follower has computed ahead of its log. */
        REPRODUCED,
        PROOFS,
        /** The answer to another node's long scan. */
        ROWS_SERVED,
        /** What a replica has been asked to sign for a proof. */
        ATTESTATIONS,
        /** What is logged and overwritten while a checkpoint is being saved. */
        CHECKPOINT,
        /** What is overwritten while a backup is being copied. */
        BACKUP,
        /** The same while a peer copies the state, and the log that a leader keeps for it. */
        REPAIR,

        /** Clients' watches, and what they depend on. */
        WATCHES,
        /** Answers to updates' reads that have reached a leader, and that no job has counted yet. */
        ANSWERS,
        /** Messages that wait at a leader. A sender repeats whatever finds no room. */
        INBOXES,
        /** A leader's loans in both directions, with the requests and notes that wait. They make the room smaller, as the state does. */
        LOANS,
        /** Clients' bodies and replies. */
        HTTP
    }

    private final Settings settings;
    private final MemoryLedger ledger;
    private final AtomicReferenceArray<MemoryPool> pools = new AtomicReferenceArray<>(Holder.values().length);
    private volatile long stateBytes;
    private volatile long recentBytes;
    private volatile long codeBytes;
    private volatile long spareKeyBytes;

    /** For a budget that is its node's only one. */
    public Memory(Settings settings) {
        this(settings, new MemoryLedger());
    }

    /** For reads that run outside any node. */
    public static Memory ofHeap(long heapBytes) {
        return new Memory(new Settings(
                new Topology(1, 1), 0, Limits.DEFAULTS.within(heapBytes), new byte[32], new byte[32], heapBytes));
    }

    Memory(Settings settings, MemoryLedger ledger) {
        this.ledger = ledger;
        this.settings = settings;
        for (Holder holder : Holder.values()) {
            clear(holder);
        }
    }

    /** The part of a JVM's heap that the limits' shares refer to. */
    public static long sharedPartOf(long jvmHeapBytes) {
        return Math.max(jvmHeapBytes / 2, jvmHeapBytes - RESERVE_BYTES);
    }

    /** The most that is set aside whether or not it is in use. */
    static long standingBytes(Settings settings) {
        return recentShareBytes(settings)
                + settings.heapBytes() / 100 * (Settings.STORE_HEAP_PERCENT + Settings.CHANGES_HEAP_PERCENT)
                + settings.heapBytes() / 100 * COLLECTOR_PERCENT;
    }

    /** The part of that for the snapshots, the log and the history. */
    private static long recentShareBytes(Settings settings) {
        long recent =
                settings.heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT) + settings.heapShareBytes(Limit.LOG_HEAP_PERCENT);
        long log = settings.checkpointDistanceBytes()
                + (Settings.LOG_TAIL_UNITS + Settings.UNCOMMITTED_UNITS) * settings.logUnitBytes();
        return recent + log;
    }

    public void stateTakes(long bytes) {
        stateBytes = Math.max(0, bytes - settings.borrowedBytes());
    }

    /**
     * Hears what the idempotency keys take of a state, and that state's whole size. One service often has most of a node's keys, so a
     * replica may borrow half of the room for keys that its neighbours can spare. They keep their whole shares: as they come to use
     * those, the borrower takes no new keys, and pages the excess out.
     */
    public void keysTake(long keyBytes, long wholeStateBytes) {
        long shareBytes = settings.heapShareBytes(Limit.IDEMPOTENCY_HEAP_PERCENT);
        long freeBytes = settings.heapShareBytes(Limit.STATE_HEAP_PERCENT) - wholeStateBytes;
        spareKeyBytes = Math.min(shareBytes - keyBytes, Math.max(0, freeBytes));
        long offered = 2 * keyBytes < shareBytes ? 0 : Math.max(0, ledger.spareKeyBytesBeside(this) / 2);
        settings.borrow(offered, Math.clamp(keyBytes - shareBytes, 0, offered));
    }

    /** Negative if it has borrowed. */
    long spareKeyBytes() {
        return spareKeyBytes;
    }

    /** What the snapshots, the log and the history take of their standing shares. */
    public void recentTakes(long bytes) {
        recentBytes = bytes;
    }

    /** The applications that are loaded come before calls, as the state does. */
    public void codeTakes(long bytes) {
        codeBytes = bytes;
    }

    /** What the constants of a new application may take, beside the state and the code that is loaded. */
    public long roomForCode() {
        return Math.max(LEAST_CODE_BYTES, roomForCodeBeside(codeBytes));
    }

    /** What is free once only so much code is left loaded. It has no floor, since every jar would count on that again. */
    public long roomForCodeBeside(long keptBytes) {
        return Math.max(0, settings.heapBytes() - stateBytes - keptBytes - heldBytes());
    }

    public MemoryPool pool(Holder holder) {
        return pools.get(holder.ordinal());
    }

    /** Gives a holder a new, empty pool. Whatever is still done to the old one, as by a job of a term that has ended, counts for nothing. */
    public void clear(Holder holder) {
        pools.set(holder.ordinal(), new MemoryPool(() -> shareOf(holder)));
    }

    private long shareOf(Holder holder) {
        return switch (holder) {
            case READS -> HeapShare.READS.of(settings.heapBytes());
            case JOBS, ANSWERS -> HeapShare.JOBS.of(settings.heapBytes());
            case INBOXES -> HeapShare.INBOXES.of(settings.heapBytes());
            case WATCHES -> largeBytes() / 2;
            case HTTP -> httpBytes();
            default -> largeBytes();
        };
    }

    /** Records all that a holder has now. */
    public void holds(Holder holder, long bytes) {
        pool(holder).recount(bytes);
    }

    /** Records that a holder has taken more, or given some back. */
    public void add(Holder holder, long moreBytes) {
        pool(holder).add(moreBytes);
    }

    /** Takes room if there is some. The holder gives it back with {@link #add}. */
    public boolean reserve(Holder holder, long bytes) {
        boolean hasRoom = mayGrow(0, bytes);
        add(holder, hasRoom ? bytes : 0);
        return hasRoom;
    }

    /** What is taken of the room. */
    public long heldBytes() {
        long readBytes = pool(Holder.READS).bytes();
        return heldBesideReads() + (readBytes == 0 ? 0 : Math.max(0, readBytes - lentToReads()));
    }

    private long heldBesideReads() {
        long bytes = 0;
        for (int holder = Holder.READS.ordinal() + 1; holder < Holder.ANSWERS.ordinal(); holder++) {
            bytes += pools.get(holder).bytes();
        }
        return bytes;
    }

    /** What all reads may hold together, for one of this size to grow. Small ones have half a share more, so that large ones cannot crowd them out. */
    public long roomForReads(long ownBytes) {
        long shareBytes = shareOf(Holder.READS);
        long roomBytes = largeBytes() - heldBesideReads() + lentToReads();
        return isSmall(ownBytes)
                ? Math.min(shareBytes + shareBytes / 2, roomBytes + smallBytes() + pinnedBytes())
                : Math.min(shareBytes, roomBytes);
    }

    /** Whether a leader's job may grow. One that is nearly alone needs no room, or the calls that wait for this leader could keep it from ever running one. */
    public boolean admitsJob(long ownBytes, long moreBytes) {
        MemoryPool jobs = pool(Holder.JOBS);
        return ownBytes + moreBytes <= MemoryPool.TINY_BYTES
                || (jobs.admits(ownBytes, moreBytes)
                        && (hasRoom(moreBytes)
                                || (jobs.bytes() - ownBytes < FEW_BYTES && pinnedBytes() < largeBytes())));
    }

    public boolean hasRoom(long moreBytes) {
        return heldBytes() + moreBytes <= largeBytes();
    }

    /** The largest jar or reply that can go through a block now. That takes a moment, for which it borrows what is unused of the standing shares. */
    public long mostCarriedBytes() {
        long carriedBytes = pool(Holder.OUTGOING).bytes() / COPIES_OUTGOING * COPIES_IN_A_BLOCK;
        long spareBytes = settings.heapBytes() - stateBytes - recentBytes - codeBytes - pinnedBytes() - carriedBytes;
        return Math.max(SMALL_CALL_BYTES, spareBytes / COPIES_IN_A_BLOCK);
    }

    /** Whether the block that is being cut has room for a jar or a reply, and all the copies that are made of it. */
    public boolean mayCarry(long valueBytes) {
        return isSmall(HeapBytes.of(valueBytes)) || HeapBytes.of(valueBytes) <= mostCarriedBytes();
    }

    /** Whether there is room to send a reply that the state holds. */
    public boolean mayRepeat(long replyBytes) {
        return HeapBytes.of(replyBytes) <= REPEAT_SAVING * mostCarriedBytes();
    }

    /**
     * What a node may make for followers at once, and also what it may gather for them. That ends within seconds, so it borrows
     * whatever nothing else holds, and keeps out no call.
     */
    public long exportBytes() {
        long spareBytes = settings.heapBytes() - stateBytes - recentBytes - codeBytes - heldBytes();
        return Math.clamp(spareBytes / COPIES_OF_AN_EXPORT, LEAST_EXPORT_BYTES, 2 * answerBytes());
    }

    /**
     * Reads end within seconds, so they may borrow half of what is unused of the shares for the recent past. A group's data, however
     * much, then does not make it refuse the reads that it used to answer.
     */
    private long lentToReads() {
        long unusedBytes =
                Math.max(0, recentShareBytes(settings) + Math.min(0, roomBytes()) - recentBytes - pinnedBytes());
        return Math.clamp(shareOf(Holder.READS) - largeBytes(), 0, unusedBytes / 2);
    }

    public static boolean isSmall(long callBytes) {
        return callBytes <= SMALL_CALL_BYTES;
    }

    /** Whether a call that holds {@code ownBytes} may take more, from the part of the room that suits its new size. */
    public boolean mayGrow(long ownBytes, long moreBytes) {
        return isSmall(ownBytes + moreBytes) ? hasRoomForSmall(moreBytes) : hasRoom(moreBytes);
    }

    /** A small call may also use a part that large ones cannot, and does not give way to a checkpoint or a backup. */
    public boolean hasRoomForSmall(long moreBytes) {
        return moreBytes <= largeBytes() + smallBytes() - (heldBytes() - pinnedBytes());
    }

    /** What all holders may have together, before only small calls are taken. */
    public long largeBytes() {
        long ownBytes = partOfRoom(LARGE_PERCENT_OF_ROOM, 0);
        return ownBytes >= LEAST_LARGE_BYTES
                ? ownBytes
                : Math.max(ownBytes, LEAST_LARGE_BYTES - ledger.borrowedBeside(this));
    }

    /** What it has of the node's reserve. */
    long borrowedBytes() {
        long heldBytes = heldBesideReads() + pool(Holder.READS).bytes();
        return Math.max(0, Math.min(heldBytes, LEAST_LARGE_BYTES) - partOfRoom(LARGE_PERCENT_OF_ROOM, 0));
    }

    boolean isOf(Settings seat) {
        return settings.equals(seat);
    }

    long smallBytes() {
        return partOfRoom(SMALL_PERCENT_OF_ROOM, LEAST_SMALL_BYTES);
    }

    /** For clients' bodies and replies. It is apart, so that a client that stalls keeps out no call. */
    public long httpBytes() {
        return Math.min(
                partOfRoom(HTTP_PERCENT_OF_ROOM, LEAST_HTTP_BYTES),
                Math.max(LEAST_HTTP_BYTES, settings.heapBytes() / 8));
    }

    /** The longest JSON that a read may answer with now. It grows with the room for HTTP. */
    public long answerBytes() {
        return Math.min(MOST_ANSWER_BYTES, LEAST_ANSWER_BYTES + httpBytes() - LEAST_HTTP_BYTES);
    }

    private long pinnedBytes() {
        return pool(Holder.CHECKPOINT).bytes()
                + pool(Holder.BACKUP).bytes()
                + pool(Holder.REPAIR).bytes();
    }

    private long partOfRoom(int percent, long leastBytes) {
        return Math.max(leastBytes, roomBytes() / 100 * percent);
    }

    private long roomBytes() {
        return settings.heapBytes()
                - standingBytes(settings)
                - stateBytes
                - codeBytes
                - pool(Holder.LOANS).bytes();
    }
}
