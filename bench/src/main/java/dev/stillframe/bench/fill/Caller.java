package dev.stillframe.bench.fill;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.client.throttle.ReaderKeys;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;

/** Makes the calls that come before and after the load. Unlike the generator, it retries, at each node in turn, and stays with one that answers. */
public final class Caller {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration USUAL_PATIENCE = Duration.ofSeconds(90);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final AdminClient admin;
    private final List<Member> nodes;
    private final Duration patience;
    private volatile int answering;

    public Caller(AdminClient admin, List<Member> nodes) {
        this(admin, nodes, USUAL_PATIENCE);
    }

    public Caller(AdminClient admin, List<Member> nodes, Duration patience) {
        this.admin = admin;
        this.nodes = nodes;
        this.patience = patience;
    }

    /** The body of a fresh read: its result, or an error that trying again would not cure. */
    public JsonNode read(String serviceAndMethod, String argument) {
        return call("/v1/read/" + serviceAndMethod, argument, "Stillframe-Consistency", "fresh");
    }

    /** The readers' weights, as the product's clients would learn them. */
    public Map<URI, Integer> readers() {
        Map<URI, Integer> weights = new HashMap<>();
        for (JsonNode node : send("/v1/nodes", request -> request).path("nodes")) {
            if (node.path("reader").asBoolean()) {
                weights.put(
                        URI.create(node.path("url").asText()),
                        Math.max(1, node.path("weight").asInt()));
            }
        }
        return weights;
    }

    /** What a client that asked one of these nodes would pick readers by. */
    public ReaderKeys readerKeys() {
        return ReaderKeys.of(send("/v1/nodes", request -> request));
    }

    void update(String serviceAndMethod, String argument, String key) {
        JsonNode body = call("/v1/update/" + serviceAndMethod, argument, "Idempotency-Key", key);
        if (body.has("error")) {
            throw new ClusterException(serviceAndMethod + " " + argument + " failed: " + body.get("error"));
        }
    }

    private JsonNode call(String path, String argument, String... headers) {
        return send(
                path,
                request -> request.header("Stillframe-Deadline-Ms", "5000")
                        .headers(headers)
                        .POST(HttpRequest.BodyPublishers.ofString(argument)));
    }

    private JsonNode send(String path, UnaryOperator<HttpRequest.Builder> filling) {
        String problem = "";
        long start = System.nanoTime();
        for (int tries = answering;
                System.nanoTime() - start < patience.toNanos()
                        && !Thread.currentThread().isInterrupted();
                tries++) {
            int node = nodes.get(tries % nodes.size()).node();
            var request = filling.apply(admin.request(node, path));
            try {
                JsonNode body = JSON.readTree(admin.send(node, request, TIMEOUT).body());
                if (!new Reply.Failure(body.at("/error/code").asText(), "").isPassing()) {
                    answering = tries % nodes.size();
                    return body;
                }
                problem = body.path("error").toString();
            } catch (ClusterException | IOException e) {
                problem = ClusterException.reason(e);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        throw new ClusterException("%s has failed for %d s: %s".formatted(path, patience.toSeconds(), problem));
    }
}
