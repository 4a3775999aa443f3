package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Netty's parser, which {@link KnownHeads} skip. It also knows whether the request that it is reading has been too slow to arrive. */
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

    /** All the body of the known head before it. */
    record Body(byte[] bytes) {}

    private KnownHeads knownHeads;

    /** The known head whose body comes next. */
    private KnownHeads.@Nullable Head known;

    private boolean midRequest;
    private long bytes;
    private int seconds;
    private int silentSeconds;

    RequestDecoder(KnownHeads knownHeads) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES));
        this.knownHeads = knownHeads;
    }

    /** For a connection that goes to another server. */
    void use(KnownHeads others) {
        knownHeads = others;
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
        known = midRequest ? known : knownHeads.take(in);
        if (known == null) {
            parse(context, in, out);
        } else {
            readKnown(known, in, out);
        }
        bytes = midRequest ? bytes + before - in.readableBytes() : 0;
        seconds = midRequest ? seconds : 0;
    }

    private void parse(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        int before = in.readableBytes();
        super.decode(context, in, out);
        if (!midRequest && !out.isEmpty() && out.getFirst() instanceof HttpRequest head) {
            knownHeads.parsed(head, before - in.readableBytes());
        }
        midRequest = out.isEmpty() || !(out.getLast() instanceof LastHttpContent);
    }

    private void readKnown(KnownHeads.Head head, ByteBuf in, List<Object> out) {
        if (!midRequest) {
            out.add(head);
        }
        midRequest = in.readableBytes() < head.bodyBytes();
        if (!midRequest) {
            byte[] body = new byte[head.bodyBytes()];
            in.readBytes(body);
            out.add(new Body(body));
            known = null;
        }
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
