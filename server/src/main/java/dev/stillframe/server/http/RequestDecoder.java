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
    static final int MAX_LINE_BYTES = 4 << 10;
    static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    static final Reply LINE_TOO_LONG =
            Reply.failure(414, Code.BAD_REQUEST, "the request line is longer than " + MAX_LINE_BYTES + " bytes");
    static final Reply HEADERS_TOO_LARGE =
            Reply.failure(431, Code.BAD_REQUEST, "the headers are larger than " + MAX_HEADER_BYTES + " bytes");

    /** All the body of the known head before it. */
    record Body(byte[] bytes) {}

    private final Arrival arrival = new Arrival();
    private final HeadScanner scanner = new HeadScanner();
    private KnownHeads knownHeads;

    /** The known head whose body comes next. */
    private KnownHeads.@Nullable Head known;

    private boolean midRequest;

    RequestDecoder(KnownHeads knownHeads) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES));
        this.knownHeads = knownHeads;
    }

    /** For a connection that has come to another server. */
    void use(KnownHeads others) {
        knownHeads = others;
    }

    /** The parser's own message is left out, because it may quote a header that holds a key. */
    static Reply refusalOf(Throwable failure) {
        return switch (failure) {
            case TooLongHttpLineException _ -> LINE_TOO_LONG;
            case TooLongHttpHeaderException _ -> HEADERS_TOO_LARGE;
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
        boolean scanned = !midRequest && scanner.scan(in);
        known = scanned ? takeKnown(in) : known;
        if (known == null) {
            parse(context, in, out, scanned);
        } else {
            readKnown(known, in, out);
        }
        if (midRequest) {
            arrival.heard(before - in.readableBytes());
        } else {
            arrival.ended();
        }
    }

    /** Takes the head that was just scanned off the buffer, if it is known. */
    private KnownHeads.@Nullable Head takeKnown(ByteBuf in) {
        Route route = knownHeads.routeOf(scanner.form(), scanner.particulars());
        if (route == null) {
            return null;
        }
        in.skipBytes(scanner.headBytes());
        return new KnownHeads.Head(route, scanner.bodyBytes(), scanner.ticket());
    }

    /** A sound head is passed on as a {@link KnownHeads.Parsed}. It has a form if the parser took just what the scanner saw. */
    private void parse(ChannelHandlerContext context, ByteBuf in, List<Object> out, boolean scanned) throws Exception {
        int before = in.readableBytes();
        super.decode(context, in, out);
        if (!out.isEmpty()
                && out.getFirst() instanceof HttpRequest head
                && head.decoderResult().isSuccess()) {
            boolean hasForm = scanned && before - in.readableBytes() == scanner.headBytes();
            out.set(0, new KnownHeads.Parsed(head, hasForm ? scanner.form().keep() : null));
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
        return midRequest && arrival.waitedTooLong();
    }
}
