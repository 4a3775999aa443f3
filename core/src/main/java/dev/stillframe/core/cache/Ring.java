package dev.stillframe.core.cache;

import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Entries of bytes at rising positions, of which the newest overwrite the oldest. It takes its memory a chunk at a time,
 * since clearing it all at once would stall a node for tenths of a second.
 */
final class Ring {
    private static final int LARGEST_CHUNK_BYTES = 128 << 10;
    private static final int SMALL_ENTRY_BYTES = 40;

    private final int chunkShift;
    private final byte[] @Nullable [] chunks;

    /** Positions are multiples of four, and none is zero. */
    private long head = 4;

    Ring(long bytes) {
        int chunkBytes = Integer.highestOneBit(Math.clamp(bytes / 4, 4, LARGEST_CHUNK_BYTES));
        this.chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
        this.chunks = new byte[Math.clamp(bytes >> chunkShift, 1, 1 << 13)][];
    }

    long capacity() {
        return (long) chunks.length << chunkShift;
    }

    long head() {
        return head;
    }

    /** The entry at a position, and whatever follows it in its chunk, or null if it has been overwritten. */
    @Nullable
    Decoder read(long position) {
        byte[] chunk = holds(position) ? chunks[chunkOf(position)] : null;
        return chunk == null ? null : new Decoder(chunk, offsetOf(position), chunk.length - offsetOf(position));
    }

    boolean holds(long position) {
        return position != 0 && head - position <= capacity();
    }

    /** Loads both ends of a small entry, which may lie in two cache lines. The result means nothing. */
    int touch(long position) {
        byte[] chunk = chunks[chunkOf(position)];
        int offset = offsetOf(position);
        return chunk == null ? 0 : chunk[offset] + chunk[(offset + SMALL_ENTRY_BYTES) & ((1 << chunkShift) - 1)];
    }

    /** Returns the entry's position. It may take half a chunk at most. */
    long append(Encoder entry) {
        int chunkBytes = 1 << chunkShift;
        if (offsetOf(head) + entry.size() > chunkBytes) {
            head += chunkBytes - offsetOf(head);
        }
        byte[] chunk = chunks[chunkOf(head)];
        if (chunk == null) {
            chunk = new byte[chunkBytes];
            chunks[chunkOf(head)] = chunk;
        }
        System.arraycopy(entry.buffer(), 0, chunk, offsetOf(head), entry.size());
        long position = head;
        head += (entry.size() + 3) & -4;
        return position;
    }

    int mostEntryBytes() {
        return 1 << (chunkShift - 1);
    }

    /** Starts the positions afresh. None of the old ones may be read again. */
    void rewind() {
        head = 4;
    }

    private int chunkOf(long position) {
        return (int) (position >> chunkShift) % chunks.length;
    }

    private int offsetOf(long position) {
        return (int) position & ((1 << chunkShift) - 1);
    }
}
