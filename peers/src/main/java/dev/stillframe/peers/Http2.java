package dev.stillframe.peers;

import dev.stillframe.peers.market.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;

/** A connection that many calls share. The replies of one turn of the loop leave in one write. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http2 extends Http2FrameAdapter {
    private static final int MOST_STREAMS = 256;
    private static final AsciiString TOKEN = AsciiString.cached("stillframe-token");

    private record Request(Http2Headers head, ByteBuf body) {}

    private final Calls calls;
    private final Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
            .server(true)
            .validateHeaders(false)
            .frameListener(this)
            .initialSettings(new Http2Settings().maxConcurrentStreams(MOST_STREAMS))
            .build();
    private final Http2Connection.PropertyKey requests = handler.connection().newKey();
    private boolean flushQueued;

    Http2(Calls calls) {
        this.calls = calls;
    }

    Http2ConnectionHandler handler() {
        return handler;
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
            boolean last)
            throws Http2Exception {
        handler.connection().stream(id).setProperty(requests, new Request(head, Unpooled.buffer(0)));
        onDataRead(context, id, Unpooled.EMPTY_BUFFER, 0, last);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last)
            throws Http2Exception {
        int taken = data.readableBytes() + padding;
        Request request = handler.connection().stream(id).getProperty(requests);
        if (request.body().writeBytes(data).readableBytes() > Calls.MOST_BODY_BYTES) {
            throw Http2Exception.streamError(id, Http2Error.REFUSED_STREAM, "the body is too long");
        }
        if (last) {
            calls.answer(
                    String.valueOf(request.head().path()),
                    request.head().get(TOKEN, "0").toString(),
                    ByteBufUtil.getBytes(request.body()),
                    (body, status) -> send(context, id, body, status));
        }
        return taken;
    }

    private void send(ChannelHandlerContext context, int id, Json body, int status) {
        if (handler.connection().stream(id) == null) {
            return; // Its client has given it up.
        }
        Http2Headers head = ReadOnlyHttp2Headers.serverHeaders(
                false,
                HttpResponseStatus.valueOf(status).codeAsText(),
                HttpHeaderNames.CONTENT_TYPE,
                HttpHeaderValues.APPLICATION_JSON);
        ByteBuf out = context.alloc().ioBuffer(body.length()).writeBytes(body.bytes(), 0, body.length());
        handler.encoder().writeHeaders(context, id, head, 0, false, context.newPromise());
        handler.encoder().writeData(context, id, out, 0, true, context.newPromise());
        if (!flushQueued) {
            flushQueued = true;
            context.executor().execute(() -> {
                flushQueued = false;
                context.channel().flush();
            });
        }
    }
}
