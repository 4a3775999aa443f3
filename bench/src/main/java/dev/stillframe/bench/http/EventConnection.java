package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.net.URI;
import java.util.Collections;
import java.util.function.Consumer;

/** One request whose response is server-sent events, at the target's first server that has a share. Its event loop owns it. */
public final class EventConnection extends SimpleChannelInboundHandler<HttpContent> {
    private static final String DATA = "data: ";

    private final String request;
    private final Consumer<byte[]> data;
    private final Consumer<String> ended;
    private final ByteBuf unread = Unpooled.buffer(0);

    private EventConnection(String request, Consumer<byte[]> data, Consumer<String> ended) {
        this.request = request;
        this.data = data;
        this.ended = ended;
    }

    /** {@code data} is given each event's. {@code ended} is given whatever came that was no event, such as a refusal's body. */
    public static Channel open(
            EventLoop loop, Target target, String path, String body, Consumer<byte[]> data, Consumer<String> ended) {
        URI url = target.urls().get(target.weights().indexOf(Collections.max(target.weights())));
        String request = "POST " + path + " HTTP/1.1\r\n" + target.commonHeaders(url)
                + "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        var address = Target.address(url);
        return Fleet.bootstrap(
                        loop,
                        target.tls(),
                        address,
                        pipeline ->
                                pipeline.addLast(new HttpResponseDecoder(), new EventConnection(request, data, ended)))
                .connect(address)
                .addListener(connecting -> {
                    if (!connecting.isSuccess()) {
                        ended.accept(String.valueOf(connecting.cause()));
                    }
                })
                .channel();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var _ = context.writeAndFlush(Unpooled.copiedBuffer(request, US_ASCII));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpContent content) {
        unread.writeBytes(content.content());
        for (int length = unread.bytesBefore((byte) '\n'); length >= 0; length = unread.bytesBefore((byte) '\n')) {
            int start = unread.readerIndex();
            if (length > DATA.length()
                    && unread.toString(start, DATA.length(), US_ASCII).equals(DATA)) {
                data.accept(ByteBufUtil.getBytes(unread, start + DATA.length(), length - DATA.length()));
            }
            unread.skipBytes(length + 1);
        }
        unread.discardReadBytes();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ended.accept(unread.toString(UTF_8));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
