package dev.stillframe.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/** Tells from a connection's first bytes whether it speaks HTTP/2, with or without TLS, and then steps aside. */
final class Preface extends ByteToMessageDecoder {
    private final Runnable whenHttp2;

    Preface(Runnable whenHttp2) {
        this.whenHttp2 = whenHttp2;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
        int count = Math.min(in.readableBytes(), preface.readableBytes());
        if (!ByteBufUtil.equals(in, in.readerIndex(), preface, preface.readerIndex(), count)) {
            context.pipeline().remove(this);
        } else if (count == preface.readableBytes()) {
            in.skipBytes(count);
            whenHttp2.run();
            context.pipeline().remove(this);
        }
    }
}
