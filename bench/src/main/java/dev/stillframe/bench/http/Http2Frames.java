package dev.stillframe.bench.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Writes the frames of one turn of the loop into one buffer. Netty's client would make five buffers and a stream's books for each call,
 * which cost the generator more than TLS and the kernel do.
 */
final class Http2Frames {
    private static final AsciiString TOKEN = AsciiString.cached("stillframe-token");
    private static final AsciiString KEY = AsciiString.cached("idempotency-key");
    private static final int USUAL_BYTES = 2048;

    private final Channel channel;

    /** Values that differ from call to call would push the others out of the table of headers. */
    private final DefaultHttp2HeadersEncoder heads = new DefaultHttp2HeadersEncoder((name, _) ->
            TOKEN.contentEquals(name) || KEY.contentEquals(name) || HttpHeaderNames.CONTENT_LENGTH.contentEquals(name));

    private final Runnable flush = this::flush;
    private @Nullable ByteBuf unsent;

    Http2Frames(Channel channel) {
        this.channel = channel;
    }

    void greet(int windowBytes) {
        buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        frame(2 * SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0)
                .writeShort(Http2CodecUtil.SETTINGS_ENABLE_PUSH)
                .writeInt(0)
                .writeShort(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(windowBytes);
        widenWindow(windowBytes - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    }

    void widenWindow(int bytes) {
        frame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(bytes);
    }

    void acknowledgeSettings(@Nullable Long tableBytes) throws Http2Exception {
        if (tableBytes != null) {
            heads.maxHeaderTableSize(tableBytes);
        }
        frame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void answerPing(long data) {
        frame(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0).writeLong(data);
    }

    void cancel(int stream) {
        frame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, stream).writeInt((int) Http2Error.CANCEL.code());
    }

    /** The head and the body must each fit one frame. */
    void request(int stream, Http2Headers head, ByteBuf body) {
        ByteBuf out = frame(0, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, stream);
        int start = out.writerIndex();
        try {
            heads.encodeHeaders(stream, head, out);
        } catch (Http2Exception e) {
            throw new IllegalArgumentException(e);
        }
        int headBytes = out.writerIndex() - start;
        if (Math.max(headBytes, body.readableBytes()) > DEFAULT_MAX_FRAME_SIZE) {
            throw new IllegalArgumentException("the request is too long to share a connection");
        }
        out.setMedium(start - FRAME_HEADER_LENGTH, headBytes);
        frame(body.readableBytes(), Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream)
                .writeBytes(body);
    }

    private ByteBuf frame(int length, byte type, int flags, int stream) {
        return buffer().writeInt(length << Byte.SIZE | type).writeByte(flags).writeInt(stream);
    }

    private ByteBuf buffer() {
        if (unsent == null) {
            unsent = channel.alloc().ioBuffer(USUAL_BYTES);
            channel.eventLoop().execute(flush);
        }
        return unsent;
    }

    private void flush() {
        ByteBuf frames = unsent;
        unsent = null;
        var _ = channel.writeAndFlush(frames, channel.voidPromise());
    }
}
