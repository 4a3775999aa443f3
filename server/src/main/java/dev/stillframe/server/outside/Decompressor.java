package dev.stillframe.server.outside;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.compression.DecompressionException;
import io.netty.handler.codec.compression.JdkZlibDecoder;
import io.netty.handler.codec.compression.ZlibWrapper;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Unpacks one reply's body. Netty's {@code HttpContentDecompressor} would pass a stream that is cut short for a whole one. */
final class Decompressor {
    private static final Pattern PACKING =
            Pattern.compile("\\b(gzip|deflate|compress|br|zstd|dcb|dcz|snappy|aes128gcm)\\b");

    private final JdkZlibDecoder decoder;
    private final EmbeddedChannel channel;
    private boolean begun;
    private boolean broken;

    private Decompressor(ZlibWrapper wrapper, Consumer<ByteBuf> sink) {
        this.decoder = new JdkZlibDecoder(wrapper, 0) {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
                if (isClosed()) {
                    in.skipBytes(in.readableBytes());
                    throw new DecompressionException("the body goes on after its end");
                }
                super.decode(context, in, out);
            }
        };
        this.channel = new EmbeddedChannel(decoder, new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf plain) {
                sink.accept(plain);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                broken = true;
            }
        });
    }

    /** Null if the body is not packed. Some servers name a charset or the like here. Other packings are tried as gzip, and so fail. */
    static @Nullable Decompressor of(String coding, Consumer<ByteBuf> sink) {
        return switch (coding) {
            case "deflate", "x-deflate" -> new Decompressor(ZlibWrapper.ZLIB_OR_NONE, sink);
            default -> PACKING.matcher(coding).find() ? new Decompressor(ZlibWrapper.GZIP, sink) : null;
        };
    }

    /** Returns false once the body cannot be unpacked. */
    boolean add(ByteBuf packed) {
        if (packed.isReadable()) {
            begun = true;
            channel.writeInbound(packed.retain());
        }
        return !broken;
    }

    boolean isWhole() {
        return !begun || (decoder.isClosed() && !broken);
    }

    void close() {
        channel.finishAndReleaseAll();
    }
}
