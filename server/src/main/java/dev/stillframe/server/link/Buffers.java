package dev.stillframe.server.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * The buffers that all of a thread's links share, each for the length of one call. They stay in the cache, which a pool's
 * do not. Taking a batch may send another, so the two directions have their own.
 */
final class Buffers {
    /** The most plain bytes in a TLS record. */
    static final int RECORD_BYTES = 16 << 10;

    private static final int SOCKET_BYTES = 64 << 10;
    private static final int READS_PER_POLL = 32;

    final byte[] frame = new byte[Arrivals.SMALL_BYTES];

    /** It has room for all that one read completes, so an engine never keeps any back. */
    final ByteBuffer plainIn = ByteBuffer.allocateDirect(SOCKET_BYTES + 2 * RECORD_BYTES);

    final ByteBuf plainInView = Unpooled.wrappedBuffer(plainIn);
    final ByteBuffer plainOut = ByteBuffer.allocateDirect(RECORD_BYTES);
    final ByteBuffer socketOut = ByteBuffer.allocateDirect(SOCKET_BYTES);
    private final ByteBuf socketIn =
            Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(SOCKET_BYTES)));

    /** Reads into the shared buffer whenever the channel's handlers keep nothing of what they read. */
    RecvByteBufAllocator reads(BooleanSupplier keepNothing) {
        return new DefaultMaxMessagesRecvByteBufAllocator(READS_PER_POLL) {
            @Override
            @SuppressWarnings("deprecation") // Netty's own allocators are declared so.
            public Handle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return 2 * RECORD_BYTES;
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator pool) {
                        return keepNothing.getAsBoolean() ? socketIn.clear() : super.allocate(pool);
                    }
                };
            }
        };
    }
}
