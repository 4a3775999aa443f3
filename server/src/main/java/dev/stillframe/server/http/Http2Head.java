package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Netty's decoder of a connection's heads, and the last head that it has read. Only a head of an unknown form is judged. */
final class Http2Head extends DefaultHttp2HeadersDecoder {
    /** As HTTP/2 counts it. It is above the limits of {@link RequestDecoder}, so that those decide. */
    static final int MOST_BYTES = 32 << 10;

    private static final AsciiString[] VARYING = KnownHeads.VARYING.toArray(AsciiString[]::new);
    private static final Set<String> PSEUDO = Set.of(":method", ":scheme", ":authority", ":path");
    private static final Pattern TARGET = Pattern.compile("/[^\\x00-\\x20\\x7f]*");
    private static final Pattern LENGTH = Pattern.compile("\\d{1,18}");

    /** What HTTP/1.1 has in a request line beside the method and the target, and in a header's line. */
    private static final int LINE_BYTES = "  HTTP/1.1".length();

    private static final int HEADER_BYTES = ": ".length();

    private static final Reply MALFORMED = Reply.failure(
            Code.BAD_REQUEST, "this is not valid HTTP/2: the path, a header or Content-Length is malformed");

    /** Names and values in turn. */
    private final List<AsciiString> fields = new ArrayList<>();

    private final HeadForm form = new HeadForm();
    private final @Nullable AsciiString[] varying = new AsciiString[VARYING.length];
    private final Http2Headers sink = new Sink();
    private boolean hasForm;
    private boolean tooLarge;
    private int bytes;

    Http2Head() {
        super(false, false, MOST_BYTES);
    }

    @Override
    public Http2Headers decodeHeaders(int streamId, ByteBuf block) throws Http2Exception {
        fields.clear();
        Arrays.fill(varying, null);
        form.clear();
        form.addShort(0); // No form of HTTP/1.1 begins so.
        hasForm = true;
        tooLarge = false;
        bytes = 0;
        try {
            return super.decodeHeaders(streamId, block);
        } catch (Http2Exception.HeaderListSizeException _) {
            tooLarge = true;
            hasForm = false;
            return sink;
        }
    }

    @Override
    protected Http2Headers newHeaders() {
        return sink;
    }

    /** Null unless its form is known, and it declares a short body. */
    KnownHeads.@Nullable Head known(KnownHeads heads) {
        int length = shortLength();
        Route route = length < 0 ? null : heads.routeOf(form, new Particulars(value(1), value(2), value(3), value(4)));
        return route == null ? null : new KnownHeads.Head(route, length, value(5));
    }

    /** The request as HTTP/1.1 would have it. It may throw a {@link Refusal}. */
    KnownHeads.Parsed parse() {
        if (tooLarge) {
            throw new Refusal(RequestDecoder.HEADERS_TOO_LARGE);
        }
        try {
            return new KnownHeads.Parsed(toRequest(), shortLength() >= 0 ? form.keep() : null);
        } catch (IllegalArgumentException _) {
            throw new Refusal(MALFORMED); // Netty's own message may quote a header that holds a key.
        }
    }

    /** What its names and values take. */
    int bytes() {
        return bytes;
    }

    /** Lets go of a head that has been taken. */
    void clear() {
        fields.clear();
    }

    private HttpRequest toRequest() {
        Map<String, String> pseudo = new HashMap<>();
        HttpHeaders headers = DefaultHttpHeadersFactory.headersFactory().newHeaders();
        int headerBytes = 0;
        for (int at = 0; at < fields.size(); at += 2) {
            AsciiString name = fields.get(at);
            String value = fields.get(at + 1).toString();
            if (name.startsWith(":")) {
                require(headers.isEmpty() && PSEUDO.contains(name.toString()));
                require(pseudo.put(name.toString(), value) == null);
            } else {
                require(name.equals(name.toLowerCase()) && !HttpHeaderValidationUtil.isConnectionHeader(name, true));
                headers.add(name, value.replaceAll("^[ \t]++|(?<![ \t])[ \t]++\\z", ""));
                headerBytes += name.length() + HEADER_BYTES + value.length();
            }
        }
        String method = pseudo.getOrDefault(":method", "");
        String target = pseudo.getOrDefault(":path", "");
        String authority = pseudo.get(":authority");
        if (method.length() + target.length() + LINE_BYTES > RequestDecoder.MAX_LINE_BYTES) {
            throw new Refusal(RequestDecoder.LINE_TOO_LONG);
        }
        if (headerBytes + (authority == null ? 0 : authority.length()) > RequestDecoder.MAX_HEADER_BYTES) {
            throw new Refusal(RequestDecoder.HEADERS_TOO_LARGE);
        }
        if (authority != null) {
            headers.set(HttpHeaderNames.HOST, authority);
        }
        List<String> lengths = headers.getAll(HttpHeaderNames.CONTENT_LENGTH);
        require(lengths.isEmpty()
                || (lengths.size() == 1 && LENGTH.matcher(lengths.getFirst()).matches()));
        require(pseudo.containsKey(":scheme") && TARGET.matcher(target).matches());
        return new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), target, headers);
    }

    private static void require(boolean valid) {
        if (!valid) {
            throw new Refusal(MALFORMED);
        }
    }

    /** Negative unless it has a form, and a length of a few digits. */
    private int shortLength() {
        AsciiString text = varying[0];
        if (!hasForm || text == null || text.length() > HeadScanner.MOST_LENGTH_DIGITS) {
            return -1;
        }
        int length = 0;
        for (int at = 0; at < text.length(); at++) {
            int digit = text.byteAt(at) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            length = 10 * length + digit;
        }
        return length;
    }

    private @Nullable String value(int place) {
        AsciiString text = varying[place];
        return text == null ? null : text.toString();
    }

    private void take(AsciiString name, AsciiString value) {
        fields.add(name);
        fields.add(value);
        bytes += name.length() + value.length();
        hasForm &= bytes <= HeadForm.MOST_BYTES && form.hasRoomFor(2 * Short.BYTES + name.length() + value.length());
        if (!hasForm) {
            return;
        }
        addToForm(name);
        for (int place = 0; place < VARYING.length; place++) {
            if (VARYING[place].length() == name.length() && VARYING[place].contentEquals(name)) {
                hasForm = varying[place] == null && isPlain(value);
                varying[place] = value;
                return;
            }
        }
        addToForm(value);
    }

    private void addToForm(AsciiString text) {
        form.addShort(text.length());
        form.add(text.array(), text.arrayOffset(), text.length());
    }

    /** Whether the parser would take a value as it is. */
    private static boolean isPlain(AsciiString value) {
        for (int at = 0; at < value.length(); at++) {
            if (value.byteAt(at) <= ' ' || value.byteAt(at) > '~') {
                return false;
            }
        }
        return !value.isEmpty();
    }

    /** Netty's table of headers would cost more than all the rest of a known head. */
    private final class Sink extends DefaultHttp2Headers {
        @Override
        public Http2Headers add(CharSequence name, CharSequence value) {
            take(AsciiString.of(name), AsciiString.of(value));
            return this;
        }
    }
}
