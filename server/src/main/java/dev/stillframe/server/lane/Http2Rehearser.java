package dev.stillframe.server.lane;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;

/**
 * One of a rehearsal's connections of HTTP/2, with several reads under way. It only counts the frames that end replies. Netty's whole
 * client would take the compilers as long as the server's side does.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http2Rehearser extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int CROWDED_STREAMS = 200;
    private static final int READS = 2_000;

    /** A connection that carries anything but reads, as those of updates do, takes other branches. So some probe the node's health. */
    private static final int PROBE_GAP = 200;

    private static final int WINDOW_BYTES = 1 << 30;

    private final RehearsalScript script;
    private final int streams;
    private final boolean probes;

    /** How many it sends. A crowded connection closes with some under way, as when a client dies, and as all do at the end. */
    private final int reads;

    private final Runnable finished;
    private final ByteBuf frameHead = Unpooled.buffer(FRAME_HEADER_LENGTH, FRAME_HEADER_LENGTH);

    /** As in the clients, values that differ from call to call stay out of the table of headers. */
    private final Http2HeadersEncoder heads = new DefaultHttp2HeadersEncoder(
            (name, _) -> name.toString().endsWith("token") || name.toString().endsWith("length"));

    private int awaitedBytes;
    private int sent;
    private int answered;
    private boolean ended;

    /** {@code finished} is run after the last reply, unless the connection has failed. */
    Http2Rehearser(RehearsalScript script, int streams, Runnable finished) {
        this.streams = streams;
        this.reads = streams > CROWDED_STREAMS ? READS + streams : READS;
        this.probes = script.random.nextInt(4) == 0;
        this.script = script;
        this.finished = finished;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Http2Exception {
        ByteBuf out = context.alloc().directBuffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        frame(out, Http2CodecUtil.SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0)
                .writeShort(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(WINDOW_BYTES);
        frame(out, Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(WINDOW_BYTES);
        context.write(out);
        sendReads(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) throws Http2Exception {
        while (in.isReadable()) {
            if (frameHead.isWritable()) {
                frameHead.writeBytes(in, Math.min(in.readableBytes(), frameHead.writableBytes()));
                awaitedBytes = frameHead.isWritable() ? 0 : frameHead.getUnsignedMedium(0);
            }
            int length = Math.min(in.readableBytes(), awaitedBytes);
            in.skipBytes(length);
            awaitedBytes -= length;
            if (!frameHead.isWritable() && awaitedBytes == 0) {
                endFrame(context, in, length);
            }
        }
        if (answered < READS) {
            sendReads(context);
        } else if (!ended) {
            ended = true;
            finished.run();
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }

    private void endFrame(ChannelHandlerContext context, ByteBuf in, int length) {
        byte type = frameHead.getByte(3);
        short flags = frameHead.getUnsignedByte(4);
        if (type == Http2FrameTypes.DATA && (flags & Http2Flags.END_STREAM) != 0) {
            answered++;
            script.answered(in, in.readerIndex(), length);
        } else if (type == Http2FrameTypes.SETTINGS && flags == 0) {
            context.writeAndFlush(
                    frame(context.alloc().directBuffer(), 0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0));
        }
        frameHead.clear();
    }

    private void sendReads(ChannelHandlerContext context) throws Http2Exception {
        ByteBuf out = context.alloc().directBuffer();
        while (sent < Math.min(reads, answered + streams)) {
            int stream = 2 * sent++ + 1;
            RehearsalScript.Call call = probes && sent % PROBE_GAP == 0 ? RehearsalScript.PROBE : script.next();
            Http2Headers head = new DefaultHttp2Headers(false)
                    .scheme("http")
                    .method(call.method())
                    .path(call.path())
                    .authority("localhost");
            call.headers().forEach(head::add);
            int start = out.writerIndex();
            heads.encodeHeaders(stream, head, frame(out, 0, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, stream));
            out.setMedium(start, out.writerIndex() - start - FRAME_HEADER_LENGTH);
            frame(out, call.body().length, Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream)
                    .writeBytes(call.body());
        }
        context.writeAndFlush(out);
    }

    private static ByteBuf frame(ByteBuf out, int length, byte type, int flags, int stream) {
        return out.writeMedium(length).writeByte(type).writeByte(flags).writeInt(stream);
    }
}
