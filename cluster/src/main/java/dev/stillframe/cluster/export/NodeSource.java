package dev.stillframe.cluster.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.runtime.call.Code;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Asks one node for as long as it answers, and then the next. */
final class NodeSource implements TableSource {
    /** A node gives up after 4.5 s, and its answer may have 16 MiB. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final AdminClient client;
    private final List<Member> nodes;
    private int current;

    NodeSource(AdminClient client, List<Member> nodes) {
        this.client = client;
        this.nodes = nodes;
        this.current = nodes.indexOf(client.anyReady(nodes));
    }

    @Override
    public Map<String, String> get(String table, String request) throws BadToken {
        String path = "/v1/tables/" + table.replace('.', '/') + "/" + request;
        String trouble = "";
        for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); turnToNext()) {
            int node = nodes.get(current).node();
            HttpResponse<byte[]> response;
            try {
                response = client.send(node, client.request(node, path), TIMEOUT);
            } catch (ClusterException e) {
                trouble = ClusterException.reason(e);
                continue;
            }
            String body = new String(response.body(), UTF_8);
            if (response.statusCode() == 200) {
                return RawJson.fields(body);
            }
            trouble = body.startsWith("{\"error\":{") ? requirePassing(body) : "status " + response.statusCode();
        }
        throw new ClusterException("no node has given " + table + " in " + PATIENCE.toSeconds() + " s: " + trouble
                + ". `stillframe status` says what is wrong");
    }

    private void turnToNext() {
        current = (current + 1) % nodes.size();
        LockSupport.parkNanos(PAUSE.toNanos());
    }

    /** Returns the words of a refusal that is worth another try. */
    private static String requirePassing(String body) throws BadToken {
        Map<String, String> error = RawJson.fields(RawJson.required(RawJson.fields(body), "error"));
        String code = RawJson.text(RawJson.required(error, "code"));
        String message = RawJson.text(RawJson.required(error, "message"));
        if (code.equals(Code.BAD_TOKEN.label())) {
            throw new BadToken(message);
        }
        if (code.equals(Code.STOPPED.label())) {
            throw new Stopped();
        }
        if (Stream.of(Code.values())
                .noneMatch(known -> known.isPassing() && known.label().equals(code))) {
            throw new ClusterException(code + ": " + message);
        }
        return code + ": " + message;
    }
}
