package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A keep-alive connection. It carries one exchange at a time, so a slow request never holds up another. */
final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    static final long OPENING_PATIENCE_NANOS = 5_000_000_000L;

    private final ConnectionPool pool;
    private final boolean secure;
    private @Nullable Channel channel;
    private @Nullable Exchange exchange;
    private boolean open;
    private long busySince = System.nanoTime();

    Connection(ConnectionPool pool, boolean secure) {
        this.pool = pool;
        this.secure = secure;
    }

    void send(Exchange next, byte[] commonHeaders, long now) {
        Channel out = Objects.requireNonNull(channel);
        exchange = next;
        busySince = now;
        ByteBuf request = out.alloc().ioBuffer(512);
        request.writeCharSequence(next.requestLine(), US_ASCII);
        next.writeRest(request.writeBytes(commonHeaders));
        var _ = out.writeAndFlush(request, out.voidPromise());
    }

    boolean isOverdue(long now) {
        return open
                ? exchange != null && now - busySince > exchange.patienceNanos()
                : now - busySince > OPENING_PATIENCE_NANOS;
    }

    void close() {
        if (channel != null) {
            var _ = channel.close();
        }
    }

    /** Reports the end of the channel, or that it never opened. */
    void closed() {
        pool.closed(this, open, exchange);
        exchange = null;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (!secure) {
            opened();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            opened();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        Exchange answered = exchange;
        if (answered == null || response.decoderResult().isFailure()) {
            close();
            return;
        }
        exchange = null;
        long sentAt = busySince;
        if (HttpUtil.isKeepAlive(response)) {
            pool.freed(this);
        } else {
            close();
        }
        pool.answered(answered, response.status().code(), response.content(), sentAt);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
    }

    private void opened() {
        open = true;
        pool.opened(this);
    }
}
