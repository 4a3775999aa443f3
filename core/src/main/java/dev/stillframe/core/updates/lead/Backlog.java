package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.HeapBytes;

/** The bytes that a leader's waiting jobs hold. Each sender bounds its own, but a leader has many senders. */
public final class Backlog {

    /** The number of jobs bounds these well enough, and large ones must not crowd them out. */
    static final long SMALL_BYTES = 4 << 10;

    private static final long FEW_BYTES = 512 << 10;

    /** A reply that is sent again goes through no block, and so is copied this many times less often. */
    private static final int REPEAT_SAVING = 3;

    private final long shareBytes;
    private final Memory memory;
    private long bytes;
    /** Of the answers that wait at the turnstile, which no job has counted yet. */
    private long arrivingBytes;

    private boolean closed;

    /** The largest jar or reply that the next block may take. The service worker reads it. */
    private volatile long mostCarriedBytes;

    /** The same for an argument, once it is decoded. */
    private volatile long mostDecodedBytes;

    public Backlog(Settings settings, Memory memory) {
        this.memory = memory;
        this.shareBytes = HeapShare.JOBS.of(settings.heapBytes());
    }

    /**
     * Whether a job may grow to this size. The last may overshoot, so that no size is refused for good. A job that is
     * nearly alone needs no room, or the calls that wait for this leader could keep it from ever running one.
     */
    public boolean hasRoom(long jobBytes, long moreBytes) {
        long othersBytes = bytes - jobBytes;
        return jobBytes + moreBytes <= SMALL_BYTES
                || (othersBytes < shareBytes
                        && (memory.hasRoom(moreBytes) || (othersBytes < FEW_BYTES && !memory.isPinnedFull())));
    }

    /** Whether more of a job's answers may wait at the turnstile, beside those of its own that do. */
    boolean mayArrive(long ownBytes, long moreBytes) {
        return ownBytes + moreBytes <= SMALL_BYTES || arrivingBytes - ownBytes < shareBytes;
    }

    void addArriving(long moreBytes) {
        arrivingBytes += moreBytes;
    }

    public void add(long moreBytes) {
        recount(bytes + moreBytes);
    }

    /** Takes a fresh count, made as a block is cut, so that no job has to give anything back. */
    public void recount(long jobsBytes) {
        bytes = jobsBytes;
        if (!closed) {
            memory.holds(Memory.Holder.JOBS, bytes);
        }
    }

    /** Takes a count of what has left the jobs, and is on its way into the log or back to its senders. */
    public void recountOutgoing(long outgoingBytes) {
        memory.holds(Memory.Holder.OUTGOING, outgoingBytes);
        mostCarriedBytes = memory.mostCarriedBytes();
        mostDecodedBytes = memory.largeBytes();
    }

    public long mostDecodedBytes() {
        return mostDecodedBytes;
    }

    /** Whether the block that is being cut has room for a jar or a reply, and all the copies that are made of it. */
    boolean mayCarry(long valueBytes) {
        return HeapBytes.of(valueBytes) <= mostCarriedBytes;
    }

    /** Whether there is room to send a reply that the state holds. */
    public boolean mayRepeat(long replyBytes) {
        return HeapBytes.of(replyBytes) <= REPEAT_SAVING * mostCarriedBytes;
    }

    /** Gives back its room for good, though answers may still arrive for jobs that were dropped. */
    public void close() {
        recount(0);
        recountOutgoing(0);
        closed = true;
    }
}
