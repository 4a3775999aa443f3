package dev.stillframe.server.net;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Lends the same few buffers again and again, the first that is free, so they stay in the processor's cache. A call
 * needs four for a moment each, and the pool's books cost more than encrypting it. For one loop's thread, though any may
 * release a buffer.
 */
final class HotBuffers extends AbstractByteBufAllocator {
    /** Those four, and one for each of the replies that are sent together. */
    private static final int COUNT = 20;

    private final ByteBufAllocator pool;
    private final int bytes;
    private final LoopOwner owner;

    /** It keeps a reference to each, so one that has no other is free. */
    private final @Nullable ByteBuf[] kept = new ByteBuf[COUNT];

    HotBuffers(ByteBufAllocator pool, int bytes, LoopOwner owner) {
        super(true);
        this.pool = pool;
        this.bytes = bytes;
        this.owner = owner;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        owner.check();
        if (initialCapacity <= bytes && maxCapacity == Integer.MAX_VALUE) {
            for (int i = 0; i < COUNT; i++) {
                ByteBuf buffer = kept[i];
                if (buffer == null) {
                    buffer = kept[i] = pool.directBuffer(bytes);
                }
                if (buffer.refCnt() == 1) {
                    return buffer.clear().capacity(bytes).retain();
                }
            }
        }
        return pool.directBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return pool.heapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return true;
    }
}
