package dev.stillframe.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's calls of one method have heads that differ only in their length and {@link Particulars}. So a lane parses,
 * routes and authorises each form of head once. This never refuses a request: whatever it has not seen accepted, byte
 * for byte, goes to the parser. For one server's thread.
 */
final class KnownHeads {
    /** The headers whose values are no part of a form: the length, the particulars in their order, and the ticket. */
    static final List<AsciiString> VARYING = Stream.of(
                    HttpHeaderNames.CONTENT_LENGTH,
                    Particulars.TOKEN,
                    Particulars.DEADLINE,
                    Particulars.IDEMPOTENCY_KEY,
                    Particulars.CALL,
                    Tickets.HEADER)
            .map(AsciiString::toLowerCase)
            .toList();

    private static final int MOST_FORMS = 512;

    /** The head of a POST that keeps its connection open and waits for nothing, and whose body has this length. */
    record Head(Route route, int bodyBytes, @Nullable String ticket) {}

    private record Known(long[] form, Route.Repeat repeat) {}

    private final HeadScanner scanner = new HeadScanner();
    private final Map<Integer, Known> byHash = new HashMap<>();

    /** The head that is about to be routed, and its form. */
    private @Nullable HttpRequest parsed;

    private HeadForm formOfParsed = scanner.form();

    /** Whether the scanner holds a head that was not taken, and that the parser has yet to read. */
    private boolean scanned;

    /** Takes a known head off the buffer. Otherwise it gives null, and leaves the buffer as it was. */
    @Nullable
    Head take(ByteBuf in) {
        parsed = null;
        scanned = scanner.scan(in);
        Route route = scanned ? routeOf(scanner.form(), scanner.particulars()) : null;
        if (route == null) {
            return null;
        }
        scanned = false;
        in.skipBytes(scanner.headBytes());
        return new Head(route, scanner.bodyBytes(), scanner.ticket());
    }

    /** Null unless a head of this form has been accepted, and would be again. */
    @Nullable
    Route routeOf(HeadForm form, Particulars particulars) {
        Known known = byHash.get(form.hash());
        return known != null && form.is(known.form()) ? known.repeat().with(particulars) : null;
    }

    /** Hears the form of a head that is routed next. */
    void parsed(HttpRequest head, HeadForm form) {
        parsed = head;
        formOfParsed = form;
    }

    /** Hears what the parser has made, in one go and of so many bytes, of the head that was just not taken. */
    void parsed(HttpRequest head, int bytes) {
        parsed = scanned && bytes == scanner.headBytes() ? head : null;
        formOfParsed = scanner.form();
        scanned = false;
    }

    /** Hears that a parsed head has been given a route. */
    @SuppressWarnings("ReferenceEquality") // It must be the very head whose form it holds.
    void routed(HttpRequest head, Route route) {
        if (head == parsed && route.repeat() != null && isPlain(head)) {
            if (byHash.size() == MOST_FORMS) {
                byHash.clear();
            }
            byHash.put(formOfParsed.hash(), new Known(formOfParsed.toWords(), route.repeat()));
        }
        parsed = null;
    }

    private static boolean isPlain(HttpRequest head) {
        return head.method().equals(HttpMethod.POST)
                && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && HttpUtil.isKeepAlive(head)
                && !head.headers().contains(HttpHeaderNames.EXPECT)
                && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    }
}
