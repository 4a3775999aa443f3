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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response.
 *
 * @param headers any others. They are written as they are, so they must hold nothing unchecked from a client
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
    private static final int MAX_HEAD_BYTES = 256;
    private static final byte[] OK_JSON_HEAD = head(200, JSON);
    private static final byte[] OVERLOADED_HEAD = head(429, JSON);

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

    public Reply withHeaders(Map<String, String> others) {
        return new Reply(status, contentType, body, others, events);
    }

    /** Head and body in one buffer, so that they leave in one TLS record and one system call. */
    ByteBuf encode(ByteBufAllocator buffers, boolean withBody, String extraHeader) {
        if (events != null) {
            String head = opening(status, contentType) + events.headers() + lines() + extraHeader + "\r\n";
            return events.encode(buffers, head, body, false);
        }
        ByteBuf out = buffers.directBuffer(MAX_HEAD_BYTES + (withBody ? body.length : 0));
        out.writeBytes(head());
        ByteBufUtil.writeAscii(out, body.length + "\r\n" + (headers.isEmpty() ? "" : lines()) + extraHeader + "\r\n");
        return withBody ? out.writeBytes(body) : out;
    }

    private byte[] head() {
        boolean json = contentType.equals(JSON);
        return json && status == 200
                ? OK_JSON_HEAD
                : json && status == 429 ? OVERLOADED_HEAD : head(status, contentType);
    }

    private String lines() {
        var lines = new StringBuilder();
        headers.forEach(
                (name, value) -> lines.append(name).append(": ").append(value).append("\r\n"));
        return lines.toString();
    }

    private static byte[] head(int status, String contentType) {
        return (opening(status, contentType) + "content-length: ").getBytes(UTF_8);
    }

    private static String opening(int status, String contentType) {
        return "HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n"
                + (status >= 400 ? "stillframe-verdict: true\r\n" : "")
                + (status == 401 ? "www-authenticate: Bearer\r\n" : "")
                + ("content-type: " + contentType + "\r\n");
    }
}
