package dev.stillframe.client;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.jspecify.annotations.Nullable;

/**
 * One connection, which carries one exchange at a time. It is not the JDK's client, since an update must go by
 * the very connection that its ticket came by.
 */
final class Connection implements AutoCloseable {
    private static final String TICKET = "Stillframe-Ticket";
    private static final String NEXT_TICKET = "ticket=";

    interface Lines {
        /** Returns null to go on. */
        Attempt.@Nullable Refused take(String line) throws IOException;
    }

    private final Wire wire = new Wire();
    private final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(null);
    private final byte[] part = new byte[8 << 10];
    private @Nullable String ticket;
    private long idleSinceNanos;

    Connection() throws IOException {}

    /** Does nothing if it is connected already. No request has left when this returns. */
    void connect(URI url, @Nullable Authority tls) throws IOException {
        if (!wire.isConnected()) {
            http.bind(wire.connect(url, tls));
        }
    }

    boolean isTrusted() {
        return wire.isTrusted();
    }

    boolean hasTicket() {
        return ticket != null;
    }

    boolean isOpen() {
        return wire.isOpen();
    }

    /** A proxy gives none, and may hang up. */
    void askForTicket(URI update) throws IOException, HttpException {
        exchange(
                HttpRequest.newBuilder(update.resolve("../../health"))
                        .header(TICKET, "new")
                        .build(),
                null,
                false,
                () -> {});
    }

    /** With no body it is a GET. {@code heard} runs as each part of the answer comes. */
    Reply exchange(HttpRequest head, byte @Nullable [] body, boolean withTicket, Runnable heard)
            throws IOException, HttpException {
        BasicClassicHttpRequest request = requestOf(head, body, withTicket);
        boolean sentWhole = send(request);
        ClassicHttpResponse response = finalHead();
        String text = bodyOf(response, heard);
        if (!sentWhole
                || !DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, HttpCoreContext.create())) {
            close();
        }
        idleSinceNanos = System.nanoTime();
        Header next = response.getFirstHeader("Keep-Alive");
        if (next != null && next.getValue().startsWith(NEXT_TICKET)) {
            ticket = next.getValue().substring(NEXT_TICKET.length());
        }
        return Reply.to(head, response, text, withTicket && hasTicket());
    }

    /**
     * Gives an endless reply to {@code lines}, until that returns a refusal. A reply of another status than 200 is itself the
     * refusal. The connection is then of no more use.
     */
    Attempt stream(HttpRequest head, byte[] body, Runnable heard, Lines lines) throws IOException, HttpException {
        var _ = send(requestOf(head, body, false));
        ClassicHttpResponse response = finalHead();
        if (response.getCode() != 200) {
            return Flight.interpret(Reply.to(head, response, bodyOf(response, heard), false));
        }
        http.receiveResponseEntity(response);
        InputStream arriving = response.getEntity().getContent();
        var line = new ByteArrayOutputStream();
        for (int length = arriving.read(part); length >= 0; length = arriving.read(part)) {
            heard.run();
            int start = 0;
            for (int end = 0; end < length; end++) {
                if (part[end] == '\n') {
                    line.write(part, start, end - start);
                    Attempt.Refused refusal = lines.take(line.toString(StandardCharsets.UTF_8));
                    if (refusal != null) {
                        return refusal;
                    }
                    line.reset();
                    start = end + 1;
                }
            }
            gather(line, start, length);
        }
        throw new EOFException("the stream ended");
    }

    private void gather(ByteArrayOutputStream answer, int start, int end) throws IOException {
        answer.write(part, start, end - start);
        if (answer.size() > Reply.MOST_BYTES) {
            throw new IOException("the answer has no end");
        }
    }

    private BasicClassicHttpRequest requestOf(HttpRequest head, byte @Nullable [] body, boolean withTicket) {
        URI url = head.uri();
        var request = new BasicClassicHttpRequest(body == null ? "GET" : "POST", null, null, Wire.targetOf(url));
        request.addHeader("Host", url.getRawAuthority());
        head.headers().map().forEach((name, values) -> values.forEach(value -> request.addHeader(name, value)));
        if (withTicket) {
            request.addHeader(TICKET, ticket);
            ticket = null;
        }
        if (body != null) {
            request.addHeader("Content-Length", body.length);
            request.setEntity(new ByteArrayEntity(body, null));
        }
        return request;
    }

    private boolean send(BasicClassicHttpRequest request) throws HttpException {
        try {
            http.sendRequestHeader(request);
            if (request.getEntity() != null) {
                http.sendRequestEntity(request);
            }
            http.flush();
            return true;
        } catch (IOException _) {
            // A node may refuse a request by its head, and hang up. Reading finds that refusal, or fails too.
            return false;
        }
    }

    private ClassicHttpResponse finalHead() throws IOException, HttpException {
        while (true) {
            ClassicHttpResponse response = http.receiveResponseHeader();
            if (response.getCode() >= 200) {
                return response;
            }
        }
    }

    private String bodyOf(ClassicHttpResponse response, Runnable heard) throws IOException, HttpException {
        if (response.getCode() == 204 || response.getCode() == 304) {
            return "";
        }
        http.receiveResponseEntity(response);
        InputStream arriving = response.getEntity().getContent();
        var whole = new ByteArrayOutputStream();
        for (int length = arriving.read(part); length >= 0; length = arriving.read(part)) {
            heard.run();
            gather(whole, 0, length);
        }
        return whole.toString(StandardCharsets.UTF_8);
    }

    long idleNanos() {
        return System.nanoTime() - idleSinceNanos;
    }

    /** Whether the other end has neither hung up nor spoken since the last answer. It does not wait. */
    boolean isQuiet() {
        return wire.isQuiet();
    }

    /** Any thread may call this. It does not wait, and ends an exchange that is under way. */
    @Override
    public void close() {
        wire.close();
    }
}
