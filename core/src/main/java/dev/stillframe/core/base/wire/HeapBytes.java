package dev.stillframe.core.base.wire;

/**
 * What an array of bytes can take of the heap. ZGC gives a large one whole pages of 2 MiB to itself, and on a heap of
 * 128 MiB that starts at 512 KiB. Every heap is counted so, since replicas must agree on a state's size.
 */
public final class HeapBytes {
    private static final long PAGE_BYTES = 2 << 20;
    private static final long LARGE_BYTES = 512 << 10;
    private static final long HEADER_BYTES = 16;

    private HeapBytes() {}

    public static long of(long length) {
        return length + HEADER_BYTES <= LARGE_BYTES
                ? length
                : Math.ceilDiv(length + HEADER_BYTES, PAGE_BYTES) * PAGE_BYTES;
    }
}
