package dev.stillframe.server.http;

import dev.stillframe.server.net.LoopOwner;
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
 *
 * <p>A route holds its caller's identity, so it must never be paired with another request's form. Therefore nothing here belongs to
 * a request under way: each connection makes its own forms, and a form travels with its head, as a {@link Parsed}.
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

    /** A head that the parser has read, with the form of those very bytes if they have one. */
    record Parsed(HttpRequest head, HeadForm.@Nullable Kept form) {}

    private record Known(HeadForm.Kept form, Route.Repeat repeat) {}

    private final LoopOwner owner;
    private final Map<Integer, Known> byHash = new HashMap<>();

    KnownHeads(LoopOwner owner) {
        this.owner = owner;
    }

    /** Null unless a head of this form has been accepted, and would be again. */
    @Nullable
    Route routeOf(HeadForm form, Particulars particulars) {
        owner.check();
        Known known = byHash.get(form.hash());
        return known != null && form.is(known.form()) ? known.repeat().with(particulars) : null;
    }

    /** Hears that a parsed head has been given a route. */
    void routed(Parsed parsed, Route route) {
        owner.check();
        HeadForm.Kept form = parsed.form();
        if (form != null && route.repeat() != null && isPlain(parsed.head())) {
            if (byHash.size() == MOST_FORMS) {
                byHash.clear();
            }
            byHash.put(form.hash(), new Known(form, route.repeat()));
        }
    }

    private static boolean isPlain(HttpRequest head) {
        return head.method().equals(HttpMethod.POST)
                && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && HttpUtil.isKeepAlive(head)
                && !head.headers().contains(HttpHeaderNames.EXPECT)
                && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    }
}
