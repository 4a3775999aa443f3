package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.client.throttle.Sharing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A connection of HTTP/2 that pages or updates share, as they do in the clients. Those that are sent in one turn of the loop leave together. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class SharedConnection extends Http2FrameAdapter {
    private static final AsciiString TOKEN = AsciiString.cached("stillframe-token");
    private static final AsciiString KEY = AsciiString.cached("idempotency-key");
    private static final int WINDOW_BYTES = 1 << 30;

    private static final class Stream {
        final Exchange exchange;
        final long sentAt;
        int status;

        @Nullable
        ByteBuf body;

        Stream(Exchange exchange, long sentAt) {
            this.exchange = exchange;
            this.sentAt = sentAt;
        }
    }

    private final ConnectionPool pool;
    private final SharedConnections line;
    private final String scheme;
    private final Map<Integer, Stream> streams = new LinkedHashMap<>();
    private final ByteBuf text = Unpooled.buffer();
    private final long begunAt = System.nanoTime();

    /** Values that differ from call to call would push the others out of the table of headers. */
    private final Http2ConnectionHandler http2 = new Http2ConnectionHandlerBuilder()
            .server(false)
            .frameListener(this)
            .initialSettings(new Http2Settings().pushEnabled(false).initialWindowSize(WINDOW_BYTES))
            .headerSensitivityDetector((name, _) -> TOKEN.contentEquals(name)
                    || KEY.contentEquals(name)
                    || HttpHeaderNames.CONTENT_LENGTH.contentEquals(name))
            .gracefulShutdownTimeoutMillis(0)
            .build();

    private @Nullable Channel channel;
    private @Nullable ChannelHandlerContext ready;
    private boolean retired;
    private boolean flushQueued;
    private boolean unheard;
    private long askedAt;

    SharedConnection(ConnectionPool pool, SharedConnections line, boolean secure) {
        this.line = line;
        this.pool = pool;
        this.scheme = secure ? "https" : "http";
    }

    void addTo(ChannelPipeline pipeline) {
        channel = pipeline.channel();
        pipeline.addLast(http2, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                close();
            }
        });
    }

    boolean hasRoom() {
        return ready != null
                && !retired
                && streams.size() < Sharing.MOST_CALLS_PER_CONNECTION
                && http2.connection().local().canOpenStream();
    }

    /** Only if it {@link #hasRoom}. */
    void send(Exchange exchange, byte[] commonHeaders, long now) {
        ChannelHandlerContext context = Objects.requireNonNull(ready);
        int id = http2.connection().local().incrementAndGetNextStreamId();
        retired = id >= Integer.MAX_VALUE - 2;
        streams.put(id, new Stream(exchange, now));
        askedAt = unheard ? askedAt : now;
        unheard = true;
        text.clear().writeCharSequence(exchange.requestLine(), US_ASCII);
        exchange.writeRest(text.writeBytes(commonHeaders));
        http2.encoder().writeHeaders(context, id, readHead(), 0, false, context.newPromise());
        ByteBuf body = context.alloc().ioBuffer(text.readableBytes()).writeBytes(text);
        http2.encoder().writeData(context, id, body, 0, true, context.newPromise());
        if (!flushQueued) {
            flushQueued = true;
            context.executor().execute(() -> {
                flushQueued = false;
                context.channel().flush();
            });
        }
    }

    /** An exchange writes itself as HTTP/1.1. This takes the head off that text, and leaves the body. */
    private Http2Headers readHead() {
        Http2Headers head = new DefaultHttp2Headers(false).scheme(scheme);
        head.method(until(' ', 1)).path(until(' ', 1));
        until('\r', 2);
        while (text.getByte(text.readerIndex()) != '\r') {
            AsciiString name = until(':', 2).toLowerCase();
            head.add(HttpHeaderNames.HOST.equals(name) ? ":authority" : name, until('\r', 2));
        }
        text.skipBytes(2);
        return head;
    }

    private AsciiString until(char end, int skipped) {
        byte[] bytes = new byte[text.bytesBefore((byte) end)];
        text.readBytes(bytes).skipBytes(skipped);
        return new AsciiString(bytes, false);
    }

    /** Gives up on overdue exchanges, and on a connection that is of no more use. */
    void sweep(long now) {
        ChannelHandlerContext context = ready;
        if (context == null ? now - begunAt > Connection.OPENING_PATIENCE_NANOS : retired && streams.isEmpty()) {
            close();
        } else if (context != null) {
            List<Integer> overdue = streams.entrySet().stream()
                    .filter(each -> now - each.getValue().sentAt
                            > each.getValue().exchange.patienceNanos())
                    .map(Map.Entry::getKey)
                    .toList();
            for (int id : overdue) {
                retired |= unheard && now - askedAt > Sharing.SILENCE_NANOS;
                http2.resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
                lose(id);
            }
            context.channel().flush();
        }
    }

    void close() {
        retired = true;
        if (channel != null) {
            channel.close();
        }
    }

    /** Reports the end of the channel, or that it never opened. */
    void closed() {
        retired = true;
        line.closed(this, ready != null);
        List.copyOf(streams.keySet()).forEach(this::lose);
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        if (ready == null) {
            ready = context;
            var window = http2.connection().local().flowController();
            var all = http2.connection().connectionStream();
            window.incrementWindowSize(
                    all, Math.max(0, WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE - window.windowSize(all)));
            line.opened();
            context.executor().execute(pool::shareWaiting);
        }
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int id,
            Http2Headers head,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean last) {
        Stream stream = streams.get(id);
        if (stream != null && head.status() != null) {
            stream.status = AsciiString.of(head.status()).parseInt();
        }
        onDataRead(context, id, Unpooled.EMPTY_BUFFER, 0, last);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
        int taken = data.readableBytes() + padding;
        unheard = false;
        Stream stream = last ? streams.remove(id) : streams.get(id);
        if (stream == null) {
            return taken;
        }
        if (stream.body != null || (!last && data.isReadable())) {
            stream.body = (stream.body == null ? Unpooled.buffer() : stream.body).writeBytes(data);
        }
        if (last) {
            pool.answered(stream.exchange, stream.status, stream.body == null ? data : stream.body, stream.sentAt);
        }
        return taken;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int id, long error) {
        lose(id);
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext context, int lastId, long error, ByteBuf detail) {
        retired = true;
        streams.keySet().stream().filter(id -> id > lastId).toList().forEach(this::lose);
    }

    private void lose(int id) {
        Stream stream = streams.remove(id);
        if (stream != null) {
            pool.lose(stream.exchange);
        }
    }
}
