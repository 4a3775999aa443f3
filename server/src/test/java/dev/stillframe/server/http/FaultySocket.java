package dev.stillframe.server.http;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;

/** Stands before a server's socket, and takes nothing until it is told to. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FaultySocket extends ChannelOutboundHandlerAdapter {
    private final List<ByteBuf> queued = new ArrayList<>();
    private ChannelHandlerContext context;

    static Channel onlyChannelOf(HttpServer server) {
        return server.connections().iterator().next().channel;
    }

    static ByteBufAllocator exhausted() {
        return new AbstractByteBufAllocator(true) {
            @Override
            protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
                return newDirectBuffer(initialCapacity, maxCapacity);
            }

            @Override
            protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
                throw new OutOfMemoryError("no direct buffer memory");
            }

            @Override
            public boolean isDirectBufferPooled() {
                return true;
            }
        };
    }

    /** As TLS does when it finds no buffer. */
    static ChannelHandler losingOneWrite() {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext own, Object bytes, ChannelPromise promise) {
                own.pipeline().remove(this);
                ((ByteBuf) bytes).release();
                throw new OutOfMemoryError("no direct buffer memory");
            }
        };
    }

    /** The memory of all that waits, less what the pool has rounded up. */
    long queuedBytes() {
        return queued.stream()
                .mapToLong(bytes -> Math.min(bytes.capacity(), 31_000))
                .sum();
    }

    void resume() {
        Channel channel = context.channel();
        channel.pipeline().remove(this);
        channel.flush();
    }

    @Override
    public void write(ChannelHandlerContext own, Object bytes, ChannelPromise promise) {
        queued.add((ByteBuf) bytes);
        own.write(bytes, promise);
    }

    @Override
    public void flush(ChannelHandlerContext own) {}

    @Override
    public void handlerAdded(ChannelHandlerContext own) {
        context = own;
    }
}
