package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.base.wire.HeapBytes;
import java.util.stream.Stream;

/**
 * Divides one budget of the {@link MemoryLedger}. A replica cannot refuse what its group has committed, so the state comes first, and then the
 * standing shares of the snapshots, the caches and the log. Calls, which it can refuse, share the rest: the room.
 *
 * <p>Each kind of call also has a bound of its own, so that it leaves some room for the others. Owned by the replica's
 * thread.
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

    /** What takes from the room. */
    public enum Holder {
        CHAINS,
        READ_ARGUMENTS,
        UNPARSED,
        SUBMISSIONS,
        EARLY_COMMANDS,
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
        REPAIR
    }

    private final Owner owner = Owner.current();
    private final MemoryLedger ledger;
    private final long heapBytes;
    private final long besideStateBytes;
    private final long recentShareBytes;
    private final long mostHttpBytes;
    private final long[] held = new long[Holder.values().length];
    private long heldBytes;
    private long roomBytes;
    private long stateBytes;
    private long recentBytes;
    private long codeBytes;
    private long borrowedBytes;

    /** For a budget that is its node's only one. */
    public Memory(Settings settings) {
        this(settings, new MemoryLedger());
    }

    Memory(Settings settings, MemoryLedger ledger) {
        this.ledger = ledger;
        heapBytes = settings.heapBytes();
        besideStateBytes = settings.heapBytes() - standingBytes(settings);
        recentShareBytes = recentShareBytes(settings);
        mostHttpBytes = Math.max(LEAST_HTTP_BYTES, settings.heapBytes() / 8);
        roomBytes = besideStateBytes;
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
        long recent = Stream.of(Limit.SNAPSHOT_HEAP_PERCENT, Limit.LOG_HEAP_PERCENT)
                .mapToLong(settings::heapShareBytes)
                .sum();
        long log = settings.checkpointDistanceBytes()
                + (Settings.LOG_TAIL_UNITS + Settings.UNCOMMITTED_UNITS) * settings.logUnitBytes();
        return recent + log;
    }

    public void stateTakes(long bytes) {
        owner.check();
        stateBytes = bytes;
        roomBytes = besideStateBytes - bytes;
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
        return Math.max(LEAST_LARGE_BYTES, heapBytes - stateBytes - codeBytes - heldBytes);
    }

    /** Records all that a holder has now. */
    public void holds(Holder holder, long bytes) {
        owner.check();
        heldBytes += bytes - held[holder.ordinal()];
        held[holder.ordinal()] = bytes;
        long beyondBytes = Math.max(0, Math.min(heldBytes, LEAST_LARGE_BYTES) - partOfRoom(LARGE_PERCENT_OF_ROOM, 0));
        if (beyondBytes != borrowedBytes) {
            ledger.borrow(beyondBytes - borrowedBytes);
            borrowedBytes = beyondBytes;
        }
    }

    /** Records that a holder has taken more, or given some back. */
    public void add(Holder holder, long moreBytes) {
        long bytes = held[holder.ordinal()] + moreBytes;
        if (bytes < 0) {
            throw new IllegalStateException(holder + " gave back more memory than it had taken");
        }
        holds(holder, bytes);
    }

    /** Takes room if there is some. The holder gives it back with {@link #add}. */
    public boolean reserve(Holder holder, long bytes) {
        boolean hasRoom = mayGrow(0, bytes);
        add(holder, hasRoom ? bytes : 0);
        return hasRoom;
    }

    public long heldBytes() {
        return heldBytes;
    }

    public boolean hasRoom(long moreBytes) {
        owner.check();
        return heldBytes + moreBytes <= largeBytes();
    }

    /** The largest jar or reply that can go through a block now. That takes a moment, for which it borrows what is unused of the standing shares. */
    public long mostCarriedBytes() {
        long carriedBytes = held[Holder.OUTGOING.ordinal()] / COPIES_OUTGOING * COPIES_IN_A_BLOCK;
        long spareBytes = heapBytes - stateBytes - recentBytes - codeBytes - pinnedBytes() - carriedBytes;
        return Math.max(SMALL_CALL_BYTES, spareBytes / COPIES_IN_A_BLOCK);
    }

    /**
     * What a node may make for followers at once, and also what it may gather for them. That ends within seconds, so it borrows
     * whatever nothing else holds, and keeps out no call.
     */
    public long exportBytes() {
        long spareBytes = heapBytes - stateBytes - recentBytes - codeBytes - heldBytes;
        return Math.clamp(spareBytes / COPIES_OF_AN_EXPORT, LEAST_EXPORT_BYTES, 2 * answerBytes());
    }

    /** What reads may borrow, since they end within seconds: half of what is unused of the shares for the recent past. */
    public long lendableBytes() {
        return Math.max(0, recentShareBytes + Math.min(0, roomBytes - codeBytes) - recentBytes - pinnedBytes()) / 2;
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
        return moreBytes <= roomForSmall();
    }

    public long roomForSmall() {
        owner.check();
        return largeBytes() + smallBytes() - (heldBytes - pinnedBytes());
    }

    /** Whether copies of the state have taken all of the room, so that large writes must wait for its end. */
    public boolean isPinnedFull() {
        return pinnedBytes() >= largeBytes();
    }

    /** What all holders may have together, before only small calls are taken. */
    public long largeBytes() {
        return partOfRoom(
                LARGE_PERCENT_OF_ROOM, Math.max(0, LEAST_LARGE_BYTES - ledger.borrowedBytes() + borrowedBytes));
    }

    long smallBytes() {
        return partOfRoom(SMALL_PERCENT_OF_ROOM, LEAST_SMALL_BYTES);
    }

    /** For clients' bodies and replies. It is apart, so that a client that stalls keeps out no call. */
    public long httpBytes() {
        return Math.min(partOfRoom(HTTP_PERCENT_OF_ROOM, LEAST_HTTP_BYTES), mostHttpBytes);
    }

    /** The longest JSON that a read may answer with now. It grows with the room for HTTP. */
    public long answerBytes() {
        return Math.min(MOST_ANSWER_BYTES, LEAST_ANSWER_BYTES + httpBytes() - LEAST_HTTP_BYTES);
    }

    private long pinnedBytes() {
        return held[Holder.CHECKPOINT.ordinal()] + held[Holder.BACKUP.ordinal()] + held[Holder.REPAIR.ordinal()];
    }

    private long partOfRoom(int percent, long leastBytes) {
        return Math.max(leastBytes, (roomBytes - codeBytes) / 100 * percent);
    }
}
