package dev.stillframe.server.link;

import dev.stillframe.core.base.wire.HeapBytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large batches that are part way in from other groups. Every peer may be sending megabytes at once, and each
 * batch needs its whole array from its first byte on. One that finds no room is dropped, as it is at a sender whose link
 * is full. To stop reading instead would hold up the seals and pings behind it.
 */
final class Arrivals {
    /** Batches up to this size are not counted, so that large ones cannot crowd them out. */
    static final int SMALL_BYTES = 64 << 10;

    private static final long LEAST_ROOM_BYTES = 16 << 20;

    private final long roomBytes;
    private final Map<FrameReader, Long> held = new HashMap<>();
    private long heldBytes;
    private long droppedBatches;
    private @Nullable FrameReader inScratch;

    Arrivals(long heapBytes) {
        roomBytes = Math.max(LEAST_ROOM_BYTES, heapBytes / 16);
    }

    /** Returns the reader that had the shared array last, whose batch may be unfinished. */
    @Nullable
    FrameReader passScratchTo(FrameReader reader) {
        FrameReader last = inScratch;
        inScratch = reader;
        return last;
    }

    /** Finds room for a reader's next batch, if need be that of batches whose senders have gone silent. */
    boolean admit(FrameReader reader, int length) {
        long bytes = HeapBytes.of(length);
        if (!fits(bytes)) {
            List<FrameReader> stalled =
                    held.keySet().stream().filter(FrameReader::isStalled).toList();
            stalled.forEach(FrameReader::abandon);
            droppedBatches += stalled.size();
        }
        if (!fits(bytes)) {
            droppedBatches++;
            return false;
        }
        held.put(reader, bytes);
        heldBytes += bytes;
        return true;
    }

    void release(FrameReader reader) {
        Long bytes = held.remove(reader);
        heldBytes -= bytes == null ? 0 : bytes;
    }

    /** Call this once a second. */
    void sweep() {
        held.keySet().forEach(FrameReader::sweep);
    }

    long heldBytes() {
        return heldBytes;
    }

    long droppedBatches() {
        return droppedBatches;
    }

    /** Any one batch fits, however large. */
    private boolean fits(long bytes) {
        return held.isEmpty() || heldBytes + bytes <= roomBytes;
    }
}
