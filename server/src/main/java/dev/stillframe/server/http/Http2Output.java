package dev.stillframe.server.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a connection's frames one after another into a few buffers, so that many replies share their TLS records and one system
 * call. Netty's writer makes four buffers and their promises for each reply.
 */
final class Http2Output {
    /** What a client may send unasked. The node's budget bounds what it keeps, and TCP what is on its way. */
    static final int WINDOW_BYTES = Integer.MAX_VALUE;

    /** With what TLS adds, it fits one of the buffers that stay in the processor's cache. */
    static final int BUFFER_BYTES = 31_000;

    private static final int USUAL_HEAD_BYTES = 512;

    // From RFC 7541. Heads are written as plain literals, so the client's table of headers stays empty.
    private static final int NO_TABLE = 0x20;
    private static final int STATUS_200 = 0x88;
    private static final int STATUS_NAME = 0x08;
    private static final int NEW_NAME = 0x00;
    private static final int SEVEN_BITS = 0x7f;

    private final Channel channel;
    private final ObjLongConsumer<ByteBuf> sink;
    private @Nullable ByteBuf buffer;
    private long countedBytes;
    private boolean wroteHead;
    private boolean closed;

    /** {@code sink} takes each buffer, and the bytes of the budget that are free once it has been sent. */
    Http2Output(Channel channel, ObjLongConsumer<ByteBuf> sink) {
        this.channel = channel;
        this.sink = sink;
    }

    void greet(int mostStreams) {
        frame(3 * SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0)
                .writeShort(SETTINGS_MAX_CONCURRENT_STREAMS)
                .writeInt(mostStreams)
                .writeShort(SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(WINDOW_BYTES)
                .writeShort(SETTINGS_MAX_HEADER_LIST_SIZE)
                .writeInt(Http2Head.MOST_BYTES);
        widenWindow(WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
    }

    void widenWindow(int bytes) {
        frame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(bytes);
    }

    void acknowledgeSettings() {
        frame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void answerPing(long data) {
        frame(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0).writeLong(data);
    }

    void reset(int stream, Http2Error error) {
        frame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, stream).writeInt((int) error.code());
    }

    /** Promises that no request after {@code lastStream} has run, or will. */
    void goAway(int lastStream, Http2Error error) {
        frame(2 * Integer.BYTES, Http2FrameTypes.GO_AWAY, 0, 0)
                .writeInt(lastStream)
                .writeInt((int) error.code());
    }

    void inviteBody(int stream) {
        ByteBuf out = room(USUAL_HEAD_BYTES);
        endHead(out, beginHead(out, stream, 100, false));
    }

    void head(Http2Stream stream, Reply reply, boolean last) {
        ByteBuf out = room(USUAL_HEAD_BYTES);
        int start = beginHead(out, stream.id, reply.status(), last);
        reply.forEachHeader((name, value) -> header(out, name, value));
        if (reply.events() == null) {
            header(out, "content-length", Integer.toString(reply.body().length));
        }
        String date = stream.date();
        if (date != null) {
            header(out, "date", date);
        }
        String ticket = stream.nextTicket();
        if (ticket != null) {
            header(out, "stillframe-ticket", ticket);
        }
        endHead(out, start);
    }

    void data(int stream, byte[] bytes, int from, int count, boolean last) {
        frame(count, Http2FrameTypes.DATA, last ? Http2Flags.END_STREAM : 0, stream)
                .writeBytes(bytes, from, count);
    }

    /** These bytes of the budget are free once the last frame has been sent. */
    void count(long bytes) {
        countedBytes += bytes;
    }

    boolean hasFrames() {
        return buffer != null;
    }

    /** Passes on the frames so far. Nothing is written after them. */
    void close() {
        closed = true;
        pass();
    }

    /** Passes on the frames so far. */
    void pass() {
        ByteBuf full = buffer;
        if (full != null) {
            long counted = countedBytes;
            buffer = null;
            countedBytes = 0;
            sink.accept(full, counted);
        }
    }

    private int beginHead(ByteBuf out, int stream, int status, boolean last) {
        int start = out.writerIndex();
        int flags = Http2Flags.END_HEADERS | (last ? Http2Flags.END_STREAM : 0);
        out.writeInt(Http2FrameTypes.HEADERS).writeByte(flags).writeInt(stream);
        if (!wroteHead) {
            wroteHead = true;
            out.writeByte(NO_TABLE);
        }
        if (status == 200) {
            out.writeByte(STATUS_200);
        } else {
            text(out.writeByte(STATUS_NAME), Integer.toString(status));
        }
        return start;
    }

    private static void endHead(ByteBuf out, int start) {
        out.setMedium(start, out.writerIndex() - start - FRAME_HEADER_LENGTH);
    }

    private static void header(ByteBuf out, String name, String value) {
        text(out.writeByte(NEW_NAME), name);
        text(out, value);
    }

    private static void text(ByteBuf out, String text) {
        out.writeByte(Math.min(text.length(), SEVEN_BITS));
        for (int rest = text.length() - SEVEN_BITS; rest >= 0; rest = rest > SEVEN_BITS ? rest >> 7 : -1) {
            out.writeByte(rest > SEVEN_BITS ? rest | ~SEVEN_BITS : rest);
        }
        ByteBufUtil.writeAscii(out, text);
    }

    private ByteBuf frame(int length, byte type, int flags, int stream) {
        return room(FRAME_HEADER_LENGTH + length)
                .writeInt(length << Byte.SIZE | type)
                .writeByte(flags)
                .writeInt(stream);
    }

    /** Any write may close the connection, so frames may still follow that. They go to a buffer that needs no release. */
    private ByteBuf room(int bytes) {
        if (buffer != null && buffer.writerIndex() + bytes > BUFFER_BYTES) {
            pass();
        }
        if (closed) {
            return Unpooled.wrappedBuffer(new byte[BUFFER_BYTES]).clear();
        }
        if (buffer == null) {
            buffer = channel.alloc().directBuffer(BUFFER_BYTES);
        }
        return buffer;
    }
}
