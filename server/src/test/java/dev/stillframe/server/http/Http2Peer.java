package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A client that sends whatever frames a test tells it to, through Netty's writer, and keeps what Netty's reader makes of the replies. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2Peer extends ByteToMessageDecoder {
    final class Stream {
        final int id = lastId += 2;
        final List<Integer> statuses = new ArrayList<>();
        final StringBuilder body = new StringBuilder();
        Http2Headers head;
        Http2Error reset;
        boolean ended;

        Stream send(String part, boolean last) {
            writer.writeData(context, id, Unpooled.copiedBuffer(part, UTF_8), 0, last, context.newPromise());
            context.flush();
            return this;
        }

        void cancel() {
            writer.writeRstStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
            context.flush();
        }
    }

    final Map<Integer, Stream> streams = new HashMap<>();
    final List<String> farewells = new ArrayList<>();
    int pongs;

    private final DefaultHttp2FrameWriter writer =
            new DefaultHttp2FrameWriter(Http2HeadersEncoder.NEVER_SENSITIVE, true);
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
    private ChannelHandlerContext context;
    private int lastId = -1;

    Channel channel() {
        return context.channel();
    }

    /** It takes so much of each reply, and any amount of all. */
    Http2Peer greet(int windowBytes) {
        context.write(Http2CodecUtil.connectionPrefaceBuf());
        writer.writeSettings(context, new Http2Settings().initialWindowSize(windowBytes), context.newPromise());
        widen(0, 1 << 30);
        return this;
    }

    void widen(int stream, int bytes) {
        writer.writeWindowUpdate(context, stream, bytes, context.newPromise());
        context.flush();
    }

    void ping() {
        writer.writePing(context, false, 7, context.newPromise());
        context.flush();
    }

    Stream post(String path, String body, String... headers) {
        return begin(path, body.length(), headers).send(body, true);
    }

    /** A negative length is not declared. {@code headers} has names and values in turn. */
    Stream begin(String path, long length, String... headers) {
        Http2Headers head = new DefaultHttp2Headers(false)
                .method("POST")
                .scheme("http")
                .authority("here")
                .path(path);
        if (length >= 0) {
            head.addLong("content-length", length);
        }
        for (int at = 0; at < headers.length; at += 2) {
            head.add(headers[at], headers[at + 1]);
        }
        return open(head, false);
    }

    Stream open(Http2Headers head, boolean last) {
        var stream = new Stream();
        streams.put(stream.id, stream);
        writer.writeHeaders(context, stream.id, head, 0, last, context.newPromise());
        context.flush();
        return stream;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext own) {
        context = own;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext own) {} // So that a test can make it stop reading.

    @Override
    protected void decode(ChannelHandlerContext own, ByteBuf in, List<Object> out) throws Http2Exception {
        reader.readFrame(own, in, new Http2FrameAdapter() {
            @Override
            public void onHeadersRead(ChannelHandlerContext c, int id, Http2Headers head, int padding, boolean last) {
                Stream stream = streams.get(id);
                stream.head = head;
                stream.statuses.add(Integer.parseInt(head.status().toString()));
                stream.ended = last;
            }

            @Override
            public int onDataRead(ChannelHandlerContext c, int id, ByteBuf data, int padding, boolean last) {
                streams.get(id).body.append(data.toString(UTF_8));
                streams.get(id).ended = last;
                return 0;
            }

            @Override
            public void onRstStreamRead(ChannelHandlerContext c, int id, long error) {
                if (streams.containsKey(id)) {
                    streams.get(id).reset = Http2Error.valueOf(error);
                }
            }

            @Override
            public void onPingAckRead(ChannelHandlerContext c, long data) {
                pongs++;
            }

            @Override
            public void onGoAwayRead(ChannelHandlerContext c, int last, long error, ByteBuf detail) {
                farewells.add(Http2Error.valueOf(error) + " after " + (last == Integer.MAX_VALUE ? "any" : last));
            }
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext own, Throwable failure) {
        own.close();
    }
}
