package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;

/** Netty's parser, which also knows whether the request that it is reading has been too slow to arrive. */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int MAX_LINE_BYTES = 4 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final int GRACE_S = 10;

    /** The slowest link that the clients allow for. */
    private static final int MIN_BYTES_PER_S = 8_000;

    /** A client that sends nothing for this long has probably gone, so the room that it holds earns it less time. */
    private static final int SILENCE_S = 15;

    private static final int SILENT_BYTES_PER_S = 64 << 10;

    static final Reply TOO_SLOW = Reply.failure(
            408,
            Code.BAD_REQUEST,
            "the request came too slowly: it may take " + GRACE_S + " s, and 1 s more for each 8 KB");

    private boolean midRequest;
    private long bytes;
    private int seconds;
    private int silentSeconds;

    RequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES));
    }

    /** The parser's own message is left out, because it may quote a header that holds a key. */
    static Reply refusalOf(Throwable failure) {
        return switch (failure) {
            case TooLongHttpLineException _ ->
                Reply.failure(414, Code.BAD_REQUEST, "the request line is longer than " + MAX_LINE_BYTES + " bytes");
            case TooLongHttpHeaderException _ ->
                Reply.failure(431, Code.BAD_REQUEST, "the headers are larger than " + MAX_HEADER_BYTES + " bytes");
            default ->
                Reply.failure(
                        Code.BAD_REQUEST,
                        "this is not valid HTTP/1.1: the request line, a header, Content-Length or a chunk is malformed");
        };
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        if (!midRequest && !skipBlankLines(in)) {
            return;
        }
        int before = in.readableBytes();
        silentSeconds = 0;
        super.decode(context, in, out);
        midRequest = out.isEmpty() || !(out.get(out.size() - 1) instanceof LastHttpContent);
        bytes = midRequest ? bytes + before - in.readableBytes() : 0;
        seconds = midRequest ? seconds : 0;
    }

    /** Some clients end a body with a line break, which begins no request. Returns whether anything is left. */
    private static boolean skipBlankLines(ByteBuf in) {
        while (in.isReadable() && (in.getByte(in.readerIndex()) == '\r' || in.getByte(in.readerIndex()) == '\n')) {
            in.skipBytes(1);
        }
        return in.isReadable();
    }

    boolean isMidRequest() {
        return midRequest;
    }

    /** Counts one more second of waiting for the client, and returns whether that was one too many. */
    boolean waitedTooLong() {
        if (!midRequest) {
            return false;
        }
        int rate = ++silentSeconds > SILENCE_S ? SILENT_BYTES_PER_S : MIN_BYTES_PER_S;
        return ++seconds > GRACE_S + bytes / rate;
    }
}
