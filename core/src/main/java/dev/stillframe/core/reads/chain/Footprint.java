package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import java.util.concurrent.atomic.AtomicLong;

/**
 * About how much memory the reads of all of a node's threads hold together. A budget bounds one request, and this bounds
 * their sum. A small read that never waits is not counted, since a thread runs only one at a time.
 */
public final class Footprint {

    /** What the node's other holders leave for reads, and for one answer. */
    private record Room(long largeBytes, long smallBytes, long answerBytes) {}

    private final long shareBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    private volatile Room room = new Room(Long.MAX_VALUE, Long.MAX_VALUE, Memory.LEAST_ANSWER_BYTES);

    public Footprint(long heapBytes) {
        this.shareBytes = HeapShare.READS.of(heapBytes);
    }

    /** Has room for whatever any node could answer. */
    public static Footprint ofLargestNode() {
        Footprint footprint = new Footprint(Long.MAX_VALUE);
        footprint.room = new Room(Long.MAX_VALUE, Long.MAX_VALUE, Memory.MOST_ANSWER_BYTES);
        return footprint;
    }

    /** For the thread that owns the node's memory: reports the total, and learns the room. */
    public void reconcile(Memory memory) {
        memory.holds(Memory.Holder.CHAINS, 0);
        // So that a group's data, however much, does not make it refuse the reads that it used to answer.
        long lentBytes = Math.clamp(shareBytes - memory.largeBytes(), 0, memory.lendableBytes());
        Room now = new Room(
                memory.largeBytes() - memory.heldBytes() + lentBytes,
                memory.roomForSmall() + lentBytes,
                memory.answerBytes());
        memory.holds(Memory.Holder.CHAINS, Math.max(0, totalBytes.get() - lentBytes));
        if (!now.equals(room)) {
            room = now;
        }
    }

    public Share share() {
        return new Share();
    }

    long answerBytes() {
        return room.answerBytes();
    }

    /** One holder's part, which one thread owns at a time. */
    public final class Share {
        private long bytes;
        private long countedBytes;

        private Share() {}

        /** Returns false if the node has no room for that much more. */
        public boolean add(long moreBytes) {
            bytes += moreBytes;
            return Memory.isSmall(bytes - countedBytes) || settle();
        }

        /** An empty one, of the same node. */
        Share another() {
            return share();
        }

        void subtract(long lessBytes) {
            bytes -= lessBytes;
        }

        /** Has all that it holds counted, as it must be before it waits. Returns false if there is no room. */
        public boolean settle() {
            long more = bytes - countedBytes;
            Room now = room;
            // A small holder may use a reserve of half the share, so that large ones cannot crowd it out.
            long mostBytes = Memory.isSmall(bytes)
                    ? Math.min(shareBytes + shareBytes / 2, now.smallBytes())
                    : Math.min(shareBytes, now.largeBytes());
            if (totalBytes.addAndGet(more) > mostBytes && more > 0) {
                totalBytes.addAndGet(-more);
                return false;
            }
            countedBytes = bytes;
            return true;
        }

        public void release() {
            if (countedBytes != 0) {
                totalBytes.addAndGet(-countedBytes);
            }
            bytes = 0;
            countedBytes = 0;
        }

        /** Why it could not grow. To wait helps none that outgrows the share by itself. */
        public Failure full(String path) {
            if (bytes > shareBytes) {
                return new Failure(
                        Code.OVER_BUDGET,
                        path + " alone needs more than the " + (shareBytes >> 20)
                                + " MiB that this node's reads may hold: read less at a time, or give the nodes a larger heap");
            }
            return Overload.MEMORY.failure(
                    "this node has no memory for " + path + ": its reads may hold " + (shareBytes >> 20)
                            + " MiB together, and its state and other calls leave "
                            + (Math.max(0, room.largeBytes()) >> 20) + " MiB for large ones");
        }
    }
}
