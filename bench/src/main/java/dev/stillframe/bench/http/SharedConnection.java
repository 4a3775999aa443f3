package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.client.throttle.Sharing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A connection of HTTP/2 that pages or updates share, as they do in the clients. Those that are sent in one turn of the loop leave together. */
final class SharedConnection extends Http2FrameAdapter {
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

    private @Nullable Channel channel;
    private @Nullable Http2Frames frames;
    private boolean ready;
    private long mostStreams = Sharing.MOST_CALLS_PER_CONNECTION;
    private int lastId = -1;

    /** How much more the server will take. */
    private long windowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

    private int receivedBytes;
    private boolean retired;
    private boolean unheard;
    private long askedAt;

    SharedConnection(ConnectionPool pool, SharedConnections line, boolean secure) {
        this.line = line;
        this.pool = pool;
        this.scheme = secure ? "https" : "http";
    }

    void addTo(ChannelPipeline pipeline) {
        channel = pipeline.channel();
        frames = new Http2Frames(channel);
        pipeline.addLast(new Input());
    }

    boolean hasRoom() {
        return ready && !retired && streams.size() < mostStreams && windowBytes >= Sharing.MOST_REQUEST_BYTES;
    }

    /** Only if it {@link #hasRoom}. */
    void send(Exchange exchange, byte[] commonHeaders, long now) {
        lastId += 2;
        retired = lastId >= Integer.MAX_VALUE - 2;
        streams.put(lastId, new Stream(exchange, now));
        askedAt = unheard ? askedAt : now;
        unheard = true;
        text.clear().writeCharSequence(exchange.requestLine(), US_ASCII);
        exchange.writeRest(text.writeBytes(commonHeaders));
        Http2Headers head = readHead();
        windowBytes -= text.readableBytes();
        frames().request(lastId, head, text);
    }

    private Http2Frames frames() {
        return Objects.requireNonNull(frames);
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
        if (ready ? retired && streams.isEmpty() : now - begunAt > Connection.OPENING_PATIENCE_NANOS) {
            close();
        } else if (ready) {
            List<Integer> overdue = streams.entrySet().stream()
                    .filter(each -> now - each.getValue().sentAt
                            > each.getValue().exchange.patienceNanos())
                    .map(Map.Entry::getKey)
                    .toList();
            for (int id : overdue) {
                retired |= unheard && now - askedAt > Sharing.SILENCE_NANOS;
                frames().cancel(id);
                lose(id);
            }
        }
    }

    void close() {
        retired = true;
        if (channel != null) {
            var _ = channel.close();
        }
    }

    /** Reports the end of the channel, or that it never opened. */
    void closed() {
        retired = true;
        line.closed(this, ready);
        List.copyOf(streams.keySet()).forEach(this::lose);
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        frames().acknowledgeSettings(settings.headerTableSize());
        mostStreams = Math.min(mostStreams, Objects.requireNonNullElse(settings.maxConcurrentStreams(), mostStreams));
        if (!ready) {
            ready = true;
            line.opened();
            context.executor().execute(pool::shareWaiting);
        }
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int id, int moreBytes) {
        windowBytes += id == 0 ? moreBytes : 0;
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long data) {
        frames().answerPing(data);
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
        onHeadersRead(context, id, head, padding, last);
    }

    @Override
    public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers head, int padding, boolean last) {
        Stream stream = streams.get(id);
        if (stream != null && head.status() != null) {
            stream.status = AsciiString.of(head.status()).parseInt();
        }
        onDataRead(context, id, Unpooled.EMPTY_BUFFER, 0, last);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
        int taken = data.readableBytes() + padding;
        receivedBytes += taken;
        if (receivedBytes > WINDOW_BYTES / 2) {
            frames().widenWindow(receivedBytes);
            receivedBytes = 0;
        }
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

    private final class Input extends ByteToMessageDecoder {
        private final Http2FrameReader reader = new DefaultHttp2FrameReader(false);

        @Override
        public void channelActive(ChannelHandlerContext context) {
            frames().greet(WINDOW_BYTES);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Http2Exception {
            reader.readFrame(context, in, SharedConnection.this);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            close();
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            reader.close();
        }
    }
}
