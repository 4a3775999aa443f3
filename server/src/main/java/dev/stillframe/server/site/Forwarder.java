package dev.stillframe.server.site;

import com.sun.net.httpserver.Headers;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Passes a page's calls to one node, a reader at first, and moves on to the next when that one fails. It never sends a key. */
final class Forwarder implements AutoCloseable {
    /** All that a node obeys or refuses, but for a ticket, which is good on one connection. */
    private static final Pattern PASSED_HEADERS =
            Pattern.compile("(?i)Stillframe-(?!Ticket$).*|Idempotency-Key|traceparent");

    private static final List<String> RETURNED_HEADERS = List.of("stillframe-verdict", "stillframe-obeyed");

    private static final Pattern NOT_PRINTABLE_ASCII = Pattern.compile("[^ -~]+");
    private static final int MAX_BODY_BYTES = 64 << 10;
    private static final int UNAVAILABLE = 503;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** For a watch's first answer. The page must still be waiting when the next node is tried. */
    private static final Duration WATCH_PATIENCE = Duration.ofSeconds(3);

    /** Where the events of a watch go, once a node has accepted it. */
    interface Page {
        OutputStream begin() throws IOException;
    }

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<URI> nodes;
    private final AtomicInteger current = new AtomicInteger();

    Forwarder(ClusterConfig config) {
        this.nodes = config.processes().stream()
                .sorted(Comparator.comparing(node -> !config.readers().contains(node)))
                .map(config::url)
                .toList();
    }

    URI node() {
        return nodes.get(current.get());
    }

    /** Returns null for a watch that was passed on to the page, once that has ended. */
    @Nullable
    Reply forward(String path, Headers headers, InputStream in, Page page) throws IOException {
        boolean watch = path.startsWith("/v1/watch/");
        byte[] body = in.readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            return Reply.failure(413, Code.BAD_REQUEST, "the body is larger than the limit for pages, 64 KiB");
        }
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .timeout(watch ? WATCH_PATIENCE : PATIENCE)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        for (String name : headers.keySet().stream()
                .filter(PASSED_HEADERS.asMatchPredicate())
                .toList()) {
            for (String value : headers.getOrDefault(name, List.of())) {
                // The JDK's client would send a question mark, and so make one idempotency key of many.
                if (NOT_PRINTABLE_ASCII.matcher(value).find()) {
                    return Reply.failure(Code.BAD_REQUEST, name + " must be printable ASCII");
                }
                request.header(name, value);
            }
        }
        for (int tries = 0; tries < nodes.size(); tries++) {
            int node = current.get();
            try {
                var response = http.send(
                        request.uri(nodes.get(node).resolve(path)).build(), HttpResponse.BodyHandlers.ofInputStream());
                try (InputStream answer = response.body()) {
                    if (watch && response.statusCode() == 200) {
                        relay(node, answer, page);
                        return null;
                    }
                    if (response.statusCode() == UNAVAILABLE) {
                        moveOnFrom(node);
                    }
                    Map<String, String> told = new HashMap<>();
                    for (String name : RETURNED_HEADERS) {
                        response.headers().firstValue(name).ifPresent(value -> told.put(name, value));
                    }
                    return new Reply(response.statusCode(), "application/json", answer.readAllBytes())
                            .withHeaders(told);
                }
            } catch (IOException e) {
                moveOnFrom(node);
                if (path.startsWith("/v1/update/") && !(e instanceof ConnectException)) {
                    return Reply.failure(Code.OUTCOME_UNKNOWN, "the node that took the update did not answer");
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return Reply.failure(Code.OUTCOME_UNKNOWN, "this server is stopping");
            }
        }
        return Reply.failure(Code.UNAVAILABLE, "no node answers");
    }

    /** Only the page can resume a watch, since it has the newest token. */
    private void relay(int node, InputStream events, Page page) {
        byte[] part = new byte[8 << 10];
        try (OutputStream out = page.begin()) {
            for (int length = readOrEnd(events, part); length >= 0; length = readOrEnd(events, part)) {
                out.write(part, 0, length);
                out.flush();
            }
            moveOnFrom(node);
        } catch (IOException _) {
            // The page has gone, and the node is not to blame.
        }
    }

    private static int readOrEnd(InputStream events, byte[] part) {
        try {
            return events.read(part);
        } catch (IOException _) {
            return -1;
        }
    }

    private void moveOnFrom(int node) {
        current.compareAndSet(node, (node + 1) % nodes.size());
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
