package dev.stillframe.server.outside;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.EndpointSecrets;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideReply.Answered;
import dev.stillframe.core.runtime.host.OutsideRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test's own thread plays the provider, byte by byte. */
class ExchangeTest {
    private static final InetAddress MOCK = InetAddress.getLoopbackAddress();

    /** More than the sockets' buffers take. */
    private static final int LARGE_BYTES = 24 << 20;

    private final OutsideClient client = new OutsideClient(
            new Lookups(new EndpointSecrets(Map.of(), Path.of("absent")), _ -> List.of(MOCK)), _ -> false);
    private ServerSocket listener;

    @BeforeEach
    void listen() throws IOException {
        listener = new ServerSocket(0, 1, MOCK);
    }

    @AfterEach
    void close() throws IOException {
        listener.close();
    }

    @Test
    void aSuccessThatComesEarlyWaitsForTheWholeRequest() throws IOException {
        var reply = send("x".repeat(LARGE_BYTES));
        try (Socket socket = accept()) {
            socket.getOutputStream().write(replyOf(202, "", "ok".getBytes(UTF_8)));
            assertThat(socket.getInputStream().readNBytes(LARGE_BYTES).length).isEqualTo(LARGE_BYTES);
            assertThat(reply.join()).isEqualTo(new Answered(202, "ok"));
        }
    }

    @Test
    void aSuccessForARequestThatNeverArrivesIsNone() throws IOException {
        var reply = send("x".repeat(LARGE_BYTES));
        try (Socket socket = accept()) {
            socket.getOutputStream().write(replyOf(202, "", "ok".getBytes(UTF_8)));
        }
        assertThat(reply.join()).isInstanceOf(OutsideReply.Unanswered.class);
    }

    @Test
    void aRefusalCountsThoughItsServerHangsUpOnTheRequest() throws IOException {
        for (int i = 0; i < 10; i++) {
            var reply = send("x".repeat(LARGE_BYTES));
            try (Socket socket = accept()) {
                socket.getOutputStream().write(replyOf(413, "", "too large".getBytes(UTF_8)));
            }
            assertThat(reply.join()).isEqualTo(new Answered(413, "too large"));
        }
    }

    @Test
    void aBodyIsReadAsItsHeadSays() throws IOException {
        String text = "Grüße";
        var deflated = new ByteArrayOutputStream();
        try (var out = new DeflaterOutputStream(deflated)) {
            out.write(text.getBytes(UTF_8));
        }
        for (byte[] reply : List.of(
                replyOf(200, "Content-Encoding: gzip\r\n", gzip(text)),
                replyOf(200, "Content-Encoding: deflate\r\n", deflated.toByteArray()),
                replyOf(200, "Content-Type: text/plain; charset=\"ISO-8859-1\"; a=b\r\n", text.getBytes(ISO_8859_1)),
                replyOf(200, "Content-Type: text/plain;charset=utf-16\r\n", text.getBytes(Charset.forName("UTF-16"))),
                replyOf(200, "Content-Type: text/plain; charset=utf8mb4\r\n", text.getBytes(UTF_8)),
                replyOf(200, "Content-Encoding: binary\r\n", text.getBytes(UTF_8)),
                replyOf(200, "Content-Type: application/json;charset=ISO-8859-1\r\n", text.getBytes(UTF_8)),
                replyOf(200, "Content-Type: application/json;charset=ISO-8859-1\r\n", text.getBytes(ISO_8859_1)),
                replyOf(200, "Content-Type: text/plain;charset=ISO-8859-1\r\n", ("\uFEFF" + text).getBytes(UTF_8)),
                replyOf(200, "", ("\uFEFF" + text).getBytes(UTF_8)))) {
            assertThat(answerWith(reply)).isEqualTo(new Answered(200, text));
        }
        assertThat(answerWith(replyOf(200, "Content-Encoding: gzip\r\n", new byte[0])))
                .isEqualTo(new Answered(200, ""));
    }

    @Test
    void aBodyThatCannotBeReadExactlyIsNotWhole() throws IOException {
        byte[] packed = gzip("Grüße");
        for (byte[] reply : List.of(
                replyOf(200, "", "Grüße".getBytes(ISO_8859_1)),
                replyOf(200, "Content-Encoding: br\r\n", "abc".getBytes(UTF_8)),
                replyOf(200, "Content-Encoding: gzip\r\n", Arrays.copyOf(packed, packed.length - 10)),
                replyOf(200, "Content-Encoding: gzip\r\n", Arrays.copyOf(packed, packed.length + 1)),
                replyOf(200, "Content-Encoding: gzip\r\n", gzip("x".repeat(1 << 20))),
                replyOf(200, "Set-Cookie: " + "v".repeat(70_000) + "\r\n", new byte[0]))) {
            assertThat(answerWith(reply))
                    .isInstanceOfSatisfying(
                            Answered.class,
                            answer -> assertThat(answer).isEqualTo(new Answered(200, answer.body(), false, 0)));
        }
    }

    @Test
    void headsThatBrowsersTakeAreTaken() throws IOException {
        for (String reply : List.of(
                "HTTP/1.1 200 OK\r\nSet-Cookie: " + "v".repeat(30_000) + "\r\nContent-Length: 2\r\n\r\nok",
                "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nok",
                "HTTP/1.1 200 OK\nContent-Length: 2\n\nok",
                "HTTP/1.1 200 OK\r\nContent-Length: 9\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")) {
            assertThat(answerWith(reply.replaceFirst("(\r?\n)", "$1Connection: close$1")
                            .getBytes(UTF_8)))
                    .isEqualTo(new Answered(200, "ok"));
        }
    }

    @Test
    void aSuccessThatIsCutOffIsTriedAgain() throws IOException {
        for (String reply :
                List.of("HTTP/1.1 200 OK\r\nA: b\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nok", "no\r\n")) {
            assertThat(answerWith(reply.getBytes(UTF_8))).isInstanceOf(OutsideReply.Unanswered.class);
        }
    }

    @Test
    void retryAfterMayHaveAFractionOrGoByTheServersClock() throws IOException {
        for (String head : List.of(
                "Retry-After: 6.0\r\n",
                "Date: Sun, 06 Nov 1994 08:49:37 GMT\r\nRetry-After: Sun, 06 Nov 1994 08:49:43 GMT\r\n")) {
            assertThat(answerWith(replyOf(429, head, new byte[0]))).isEqualTo(new Answered(429, "", true, 6_000));
        }
    }

    private OutsideReply answerWith(byte[] bytes) throws IOException {
        var reply = send("");
        try (Socket socket = accept()) {
            socket.getOutputStream().write(bytes);
        }
        return reply.join();
    }

    private CompletableFuture<OutsideReply> send(String body) {
        String url = "http://mock.invalid:" + listener.getLocalPort();
        var endpoint = new Endpoint("cards", url, "", "", "", 60_000, 100, 8, 60_000);
        var reply = new CompletableFuture<OutsideReply>();
        client.send(new OutsideRequest(endpoint, "sf_1", "POST", "", "", Map.of(), body), reply::complete);
        return reply;
    }

    /** Reads the request's head, and none of its body. */
    private Socket accept() throws IOException {
        Socket socket = listener.accept();
        socket.setTcpNoDelay(true);
        InputStream in = socket.getInputStream();
        for (String head = ""; !head.endsWith("\r\n\r\n"); ) {
            int next = in.read();
            assertThat(next).isNotNegative();
            head += (char) next;
        }
        return socket;
    }

    private static byte[] replyOf(int status, String headers, byte[] body) {
        var reply = new ByteArrayOutputStream();
        String head = "HTTP/1.1 " + status + " \r\nConnection: close\r\n" + headers + "Content-Length: " + body.length;
        reply.writeBytes((head + "\r\n\r\n").getBytes(UTF_8));
        reply.writeBytes(body);
        return reply.toByteArray();
    }

    private static byte[] gzip(String text) throws IOException {
        var packed = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(packed)) {
            out.write(text.getBytes(UTF_8));
        }
        return packed.toByteArray();
    }
}
