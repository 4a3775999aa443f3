package dev.stillframe.server.site;

import com.sun.net.httpserver.Headers;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** Passes a page's calls to one node, and moves on to the next when that one fails. It never sends a key. */
final class Forwarder implements AutoCloseable {
    private static final List<String> PASSED_HEADERS =
            List.of("Stillframe-Token", "Stillframe-Deadline-Ms", "Stillframe-Consistency", "Idempotency-Key");
    private static final Pattern NOT_PRINTABLE_ASCII = Pattern.compile("[^ -~]+");
    private static final int MAX_BODY_BYTES = 64 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<URI> nodes;
    private final AtomicInteger current = new AtomicInteger();

    Forwarder(ClusterConfig config) {
        this.nodes = config.processes().stream().map(config::url).toList();
    }

    URI node() {
        return nodes.get(current.get());
    }

    Reply forward(String path, Headers headers, InputStream in) throws IOException {
        byte[] body = in.readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            return Reply.failure(413, Code.BAD_REQUEST, "the body is larger than the limit for pages, 64 KiB");
        }
        HttpRequest.Builder request =
                HttpRequest.newBuilder().timeout(PATIENCE).POST(HttpRequest.BodyPublishers.ofByteArray(body));
        for (String name : PASSED_HEADERS.stream().filter(headers::containsKey).toList()) {
            // The JDK's client would send a question mark, and so make one idempotency key of many.
            if (NOT_PRINTABLE_ASCII.matcher(headers.getFirst(name)).find()) {
                return Reply.failure(Code.BAD_REQUEST, name + " must be printable ASCII");
            }
            request.header(name, headers.getFirst(name));
        }
        for (int tries = 0; tries < nodes.size(); tries++) {
            int node = current.get();
            try {
                var response = http.send(
                        request.uri(nodes.get(node).resolve(path)).build(), HttpResponse.BodyHandlers.ofByteArray());
                return new Reply(response.statusCode(), "application/json", response.body());
            } catch (IOException e) {
                current.compareAndSet(node, (node + 1) % nodes.size());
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

    @Override
    public void close() {
        http.shutdownNow();
    }
}
