package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response.
 *
 * @param headers any others. They are written as they are, with names in lower case, so they must hold nothing unchecked from a client
 * @param events what follows the body, if it has no end
 */
public record Reply(
        int status,
        String contentType,
        byte[] body,
        Map<String, String> headers,
        @Nullable EventStream events) {
    public static final Reply OK = json("{\"ok\":true}");

    private static final String JSON = "application/json";
    private static final int MAX_HEAD_BYTES = 512;
    private static final byte[] OK_LINE = statusLine(200);
    private static final byte[] OVERLOADED_LINE = statusLine(429);

    public Reply(int status, String contentType, byte[] body) {
        this(status, contentType, body, Map.of());
    }

    public Reply(int status, String contentType, byte[] body, Map<String, String> headers) {
        this(status, contentType, body, headers, null);
    }

    public static Reply streaming(byte[] firstEvents, EventStream rest) {
        return new Reply(200, "text/event-stream", firstEvents, Map.of(), rest);
    }

    public static Reply redirect(String location) {
        return new Reply(302, "text/plain", new byte[0], Map.of("location", location));
    }

    public static Reply json(byte[] body) {
        return new Reply(200, JSON, body);
    }

    public static Reply json(String body) {
        return json(body.getBytes(UTF_8));
    }

    public static Reply of(Response response) {
        return switch (response) {
            case Answer answer -> json(answer.json());
            case Failure failure -> failure(statusOf(failure.code()), failure);
        };
    }

    public static Reply failure(Code code, String message) {
        return failure(statusOf(code), code, message);
    }

    /** For a failure that HTTP has a more exact status for than its code's. */
    public static Reply failure(int status, Code code, String message) {
        return failure(status, new Failure(code, message));
    }

    private static Reply failure(int status, Failure failure) {
        var body = new StringBuilder("{\"error\":{\"code\":\"")
                .append(failure.code().label())
                .append(
                        failure.overload() == null
                                ? ""
                                : "\",\"reason\":\"" + failure.overload().label())
                .append(failure.rejectionCode().isEmpty() ? "" : "\",\"rejection_code\":\"" + failure.rejectionCode())
                .append("\",\"message\":\"");
        JsonStringEncoder.getInstance().quoteAsString(failure.message(), body);
        String position = failure.position();
        body.append(position == null ? "\"}}" : "\"}," + position.substring(1));
        return new Reply(status, JSON, body.toString().getBytes(UTF_8));
    }

    static int statusOf(Code code) {
        return switch (code) {
            case BAD_TOKEN, BAD_REQUEST -> 400;
            case UNAUTHORIZED -> 403;
            case NOT_FOUND -> 404;
            case CONFLICT -> 409;
            case STOPPED -> 410;
            case TOO_DEEP, CYCLE, OVER_BUDGET, REJECTED -> 422;
            case OVERLOADED -> 429;
            case SERVICE_ERROR -> 500;
            case UNAVAILABLE -> 503;
            case DEADLINE, OUTCOME_UNKNOWN -> 504;
        };
    }

    /** Adds to a body that is a JSON object. */
    public Reply withTrace(@Nullable String trace) {
        if (trace == null) {
            return this;
        }
        byte[] end = (",\"trace\":" + trace + "}").getBytes(UTF_8);
        byte[] longer = Arrays.copyOf(body, body.length - 1 + end.length);
        System.arraycopy(end, 0, longer, body.length - 1, end.length);
        return new Reply(status, contentType, longer, headers, events);
    }

    public Reply withHeaders(Map<String, String> others) {
        return new Reply(status, contentType, body, others, events);
    }

    /** Gives the headers that it has in every version of HTTP, but for its length. */
    void forEachHeader(BiConsumer<String, String> header) {
        if (status >= 400) {
            header.accept("stillframe-verdict", "true");
        }
        if (status == 401) {
            header.accept("www-authenticate", "Bearer");
        }
        header.accept("content-type", contentType);
        if (events != null) {
            EventStream.HEADERS.forEach(header);
        }
        headers.forEach(header);
    }

    /** In HTTP/1.1. Head and body are in one buffer, so that they leave in one TLS record and one system call. */
    ByteBuf encode(ByteBufAllocator buffers, boolean withBody, String extraHeaders) {
        ByteBuf out = buffers.directBuffer(MAX_HEAD_BYTES + (withBody ? body.length : 0));
        out.writeBytes(status == 200 ? OK_LINE : status == 429 ? OVERLOADED_LINE : statusLine(status));
        forEachHeader((name, value) -> {
            ByteBufUtil.writeAscii(out, name);
            out.writeShort(':' << 8 | ' ');
            ByteBufUtil.writeAscii(out, value);
            out.writeShort('\r' << 8 | '\n');
        });
        if (events != null) {
            ByteBufUtil.writeAscii(out, events.framing() + extraHeaders + "\r\n");
            return events.encode(out, body, false);
        }
        ByteBufUtil.writeAscii(out, "content-length: " + body.length + "\r\n" + extraHeaders + "\r\n");
        return withBody ? out.writeBytes(body) : out;
    }

    private static byte[] statusLine(int status) {
        return ("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n").getBytes(UTF_8);
    }
}
