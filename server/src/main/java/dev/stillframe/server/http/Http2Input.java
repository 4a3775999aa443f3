package dev.stillframe.server.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;

/** Gives whole frames to Netty's reader, and what that makes of them to the connection. */
final class Http2Input extends ByteToMessageDecoder {
    private static final int TYPE_AT = 3;
    private static final int FLAGS_AT = 4;

    private final Http2Connection connection;
    private final Http2Head head = new Http2Head();
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader(head);
    private final Listener listener = new Listener();
    private final Arrival arrival = new Arrival();
    private boolean midHead;
    private boolean midFrame;

    Http2Input(Http2Connection connection) {
        this.connection = connection;
    }

    /** Whether a frame, or a head of several, has begun to arrive. */
    boolean isMidFrame() {
        return midFrame;
    }

    /** Counts one more second of waiting for the client, and returns whether that was one too many. */
    boolean waitedTooLong() {
        return midFrame && arrival.waitedTooLong();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        connection.checkOwner();
        while (connection.takesFrames() && in.readableBytes() >= FRAME_HEADER_LENGTH) {
            int at = in.readerIndex();
            int length = in.getUnsignedMedium(at);
            // The reader refuses a frame that is too long on sight of its header.
            int bytes = FRAME_HEADER_LENGTH + (length > DEFAULT_MAX_FRAME_SIZE ? 0 : length);
            if (in.readableBytes() < bytes) {
                break;
            }
            byte type = in.getByte(at + TYPE_AT);
            midHead = (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION)
                    && (in.getByte(at + FLAGS_AT) & Http2Flags.END_HEADERS) == 0;
            if (midHead) {
                arrival.heard(bytes);
            } else {
                arrival.ended();
            }
            read(context, in.readSlice(bytes));
        }
        if (!connection.takesFrames()) {
            in.skipBytes(in.readableBytes());
        }
        midFrame = midHead || in.isReadable();
    }

    private void read(ChannelHandlerContext context, ByteBuf frame) {
        try {
            reader.readFrame(context, frame, listener);
        } catch (Http2Exception.StreamException e) {
            connection.reset(e.streamId(), e.error());
        } catch (Http2Exception e) {
            connection.fail(e.error());
        }
    }

    /** Its base class would ask for more input whenever none was passed on as a message, even of a connection that pauses. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        connection.checkOwner();
        discardSomeReadBytes();
        connection.endOfRead();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        reader.close();
    }

    private final class Listener extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers all, int padding, boolean last)
                throws Http2Exception {
            connection.onHead(id, head, last);
            head.clear();
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int id,
                Http2Headers all,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean last)
                throws Http2Exception {
            onHeadersRead(context, id, all, padding, last);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last)
                throws Http2Exception {
            connection.onData(id, data, padding, last);
            return 0;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int id, long error) throws Http2Exception {
            connection.onCancel(id);
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            connection.onSettings(settings.initialWindowSize());
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            connection.onPing(data);
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int id, int moreBytes) throws Http2Exception {
            connection.onWindow(id, moreBytes);
        }

        @Override
        public void onPushPromiseRead(ChannelHandlerContext context, int id, int other, Http2Headers all, int padding)
                throws Http2Exception {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "a client cannot push");
        }
    }
}
