package dev.stillframe.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.peers.market.Json;
import dev.stillframe.peers.market.Market;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.net.InetAddress;
import java.util.List;

/** One event loop's port. In HTTP/1.1 it expects one request at a time on a connection, as the benchmark sends them. */
@ChannelHandler.Sharable
final class Http extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final int PREFACE_START = 'P' << 16 | 'R' << 8 | 'I';

    private final Calls calls;

    private Http(Calls calls) {
        this.calls = calls;
    }

    static void listen(EventLoop loop, int port, Market market) {
        var http = new Http(new Calls(market));
        var _ = new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(http.new VersionChooser());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        calls.answer(
                request.uri(),
                request.headers().get("Stillframe-Token", "0"),
                ByteBufUtil.getBytes(request.content()),
                (body, status) -> send(context, body, status));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private static void send(ChannelHandlerContext context, Json body, int status) {
        var head = "HTTP/1.1 " + status + " \r\nContent-Type: application/json\r\nContent-Length: " + body.length()
                + "\r\n\r\n";
        var out = context.alloc().ioBuffer(head.length() + body.length());
        out.writeBytes(head.getBytes(US_ASCII)).writeBytes(body.bytes(), 0, body.length());
        var _ = context.writeAndFlush(out, context.voidPromise());
    }

    private final class VersionChooser extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < 3) {
                return;
            }
            if (in.getUnsignedMedium(in.readerIndex()) == PREFACE_START) {
                context.pipeline().addLast(new Http2(calls).handler());
            } else {
                context.pipeline()
                        .addLast(new HttpRequestDecoder(), new HttpObjectAggregator(Calls.MOST_BODY_BYTES), Http.this);
            }
            context.pipeline().remove(this);
        }
    }
}
