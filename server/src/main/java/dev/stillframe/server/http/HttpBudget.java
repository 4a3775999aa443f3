package dev.stillframe.server.http;

import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.wire.HeapBytes;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The connections and the memory that all of a node's clients share, whichever lanes they are on. */
public final class HttpBudget {
    /** What a connection may pin without being counted: a read buffer, a head and a TLS engine. */
    private static final int CONNECTION_BYTES = 128 << 10;

    private static final int SMALL_BODY_BYTES = 64 << 10;

    /** A lane tells the others only of changes this large, so that small calls write to no shared memory. */
    private static final int STEP_BYTES = 64 << 10;

    private final int connections;
    private final List<Share> shares = new CopyOnWriteArrayList<>();
    private final AtomicLong runningLargeBytes = new AtomicLong();
    private final AtomicInteger streams = new AtomicInteger();
    private final AtomicLong stirs = new AtomicLong();
    private final MemoryPool pool;

    /** For a server that is no running node's. */
    public HttpBudget(int connections, long mostBytes) {
        this(connections, new MemoryPool(() -> mostBytes));
    }

    public HttpBudget(int connections, MemoryPool pool) {
        this.connections = connections;
        this.pool = pool;
    }

    /** How many connections suit this heap, and this number of descriptors that the node can spare. */
    public static int connectionsWithin(long heapBytes, long descriptors) {
        return (int) Math.min(Math.clamp(heapBytes / CONNECTION_BYTES, 256, 16_384), descriptors);
    }

    /** Notes that a client of a draining lane is busy. It may use a connection on any other lane next. */
    void stir() {
        stirs.incrementAndGet();
    }

    long stirs() {
        return stirs.get();
    }

    public int connections() {
        return connections;
    }

    /** Takes a place for a stream, if one is left. A stream is never closed to make room, so an eighth of the connections is kept for calls. */
    boolean openStream() {
        int most = connections - Math.ceilDiv(connections, 8);
        return streams.getAndUpdate(open -> Math.min(open + 1, most)) < most;
    }

    void closeStream() {
        streams.decrementAndGet();
    }

    long roomBytes() {
        return pool.shareBytes();
    }

    /** {@code askToShed} is called from other lanes' threads. */
    Share share(Runnable askToShed) {
        var share = new Share(askToShed);
        shares.add(share);
        return share;
    }

    /**
     * Whether to read, or to run, a body of this length. To gather a large one only to refuse it makes garbage faster than a small
     * heap is collected. Only bodies that have arrived count against it, so a stalled upload keeps out nobody.
     */
    boolean mayTake(long bodyBytes) {
        return !isLarge(bodyBytes) || runningLargeBytes.get() < roomBytes() / 4;
    }

    static boolean isLarge(long bytes) {
        return bytes > SMALL_BODY_BYTES;
    }

    /** Whether it could be held even with nothing beside it but its own frames. */
    boolean hasRoomFor(Reply reply) {
        return !isLarge(reply.body().length)
                || HeapBytes.of(reply.body().length) + STEP_BYTES + HttpServer.MOST_QUEUED_BYTES <= roomBytes();
    }

    void began(int bodyBytes) {
        if (isLarge(bodyBytes)) {
            runningLargeBytes.addAndGet(HeapBytes.of(bodyBytes));
        }
    }

    void ended(int bodyBytes) {
        if (isLarge(bodyBytes)) {
            runningLargeBytes.addAndGet(-HeapBytes.of(bodyBytes));
        }
    }

    /** What one lane's connections hold. Only that lane's thread changes it. */
    final class Share {
        private final Runnable askToShed;
        private final AtomicLong heldBytes = new AtomicLong();
        private long told;

        private Share(Runnable askToShed) {
            this.askToShed = askToShed;
        }

        long heldBytes() {
            return heldBytes.getAcquire();
        }

        void hold(long moreBytes) {
            long held = heldBytes.getPlain() + moreBytes;
            heldBytes.setRelease(held);
            if (Math.abs(held - told) >= STEP_BYTES) {
                pool.add(held - told);
                told = held;
            }
        }

        /** Whether the budget is spent and this lane holds the most. If another does, that one is asked to shed. */
        boolean mustShed() {
            long allBytes = pool.bytes() - told + heldBytes.getPlain();
            if (allBytes <= STEP_BYTES || allBytes <= roomBytes()) {
                return false;
            }
            // Another lane may be shedding. Each is read once, so that the sum and the largest are of the same figures.
            Share largest = this;
            long most = 0;
            long sum = 0;
            for (Share share : shares) {
                long held = share.heldBytes();
                sum += held;
                if (held > most) {
                    most = held;
                    largest = share;
                }
            }
            if (sum <= roomBytes()) {
                return false;
            }
            if (!largest.equals(this)) {
                largest.askToShed.run();
            }
            return largest.equals(this) && heldBytes.getPlain() > 0;
        }
    }
}
