package dev.stillframe.system;

import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Upgrade;
import dev.stillframe.cluster.Watch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A running cluster with {@code probe} deployed, and a client that calls it with the client key. */
final class TestCluster implements AutoCloseable {
    /** Small, and without the optimising compiler, so that many nodes start quickly on two cores. */
    static final LocalCluster.Options OPTIONS = new LocalCluster.Options(192, true, List.of("-XX:TieredStopAtLevel=1"));

    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final ObjectMapper JSON = new ObjectMapper();

    /** A response. */
    record Result(int status, JsonNode body) {
        static Result of(HttpResponse<byte[]> response) {
            return of(response.statusCode(), response.body());
        }

        static Result of(int status, byte[] body) {
            try {
                return new Result(status, JSON.readTree(body));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** {@code ok}, or the error's code. */
        String code() {
            return status == 200 ? "ok" : body.at("/error/code").asText();
        }

        String message() {
            return body.at("/error/message").asText();
        }

        String token() {
            return body.path("token").asText();
        }
    }

    final LocalCluster nodes;
    private final AdminClient client;

    private TestCluster(LocalCluster nodes) {
        this.nodes = nodes;
        this.client = new AdminClient(nodes.folder(), nodes.folder().clientKey());
    }

    static ClusterPlan plan(int groups, int replicas) {
        return ClusterPlan.loopback(groups, replicas, FreePorts.find(2 * groups * replicas));
    }

    static TestCluster start(ClusterPlan plan, Path folder) {
        return start(plan.create(folder));
    }

    static TestCluster start(ClusterFolder folder) {
        return start(folder, OPTIONS);
    }

    static TestCluster start(ClusterFolder folder, LocalCluster.Options options) {
        var cluster = new TestCluster(LocalCluster.start(folder, options));
        try {
            cluster.admin().deploy(Installation.current().application("probe"), 1);
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Starts no node yet. */
    static TestCluster of(ClusterFolder folder) {
        return new TestCluster(new LocalCluster(folder, OPTIONS));
    }

    /** Starts the nodes of an earlier release's cluster, and upgrades it. It deploys nothing. */
    static TestCluster upgrade(ClusterFolder old) {
        TestCluster cluster = of(old);
        try {
            old.config().members().forEach(member -> cluster.nodes.start(member.node()));
            Upgrade.run(
                    old,
                    new Upgrade.Consent(Set.of(), true, true),
                    new Watch(PATIENCE, _ -> cluster.nodes.requireNoUnplannedExit()));
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Waits for something that must happen, and says nothing about how soon. */
    static void eventually(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                fail("gave up waiting until " + what);
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    ClusterFolder folder() {
        return nodes.folder();
    }

    AdminClient admin() {
        return nodes.admin();
    }

    /** {@code call} is such as {@code read/cell-0/walk}. {@code headers} are names and values in turn. */
    Result call(int node, String call, String argument, String... headers) {
        return Result.of(post(node, call, argument, headers));
    }

    Result callWithoutKey(int node, String call, String argument, String... headers) {
        var keyless = HttpRequest.newBuilder(
                client.request(node, "/v1/" + call).build().uri());
        return Result.of(send(node, keyless.POST(HttpRequest.BodyPublishers.ofString(argument)), headers));
    }

    HttpResponse<byte[]> post(int node, String call, String argument, String... headers) {
        return send(
                node, client.request(node, "/v1/" + call).POST(HttpRequest.BodyPublishers.ofString(argument)), headers);
    }

    HttpResponse<byte[]> get(int node, String path, String... headers) {
        return send(node, client.request(node, path), headers);
    }

    private HttpResponse<byte[]> send(int node, HttpRequest.Builder request, String... headers) {
        for (int i = 0; i < headers.length; i += 2) {
            request.setHeader(headers[i], headers[i + 1]);
        }
        return client.send(node, request, PATIENCE);
    }

    /** Repeats a call that is safe to repeat until it succeeds. */
    Result succeed(int node, String call, String argument, String... headers) {
        var last = new Result[1];
        eventually(call + " succeeds", () -> {
            last[0] = call(node, call, argument, headers);
            return last[0].status() == 200;
        });
        return last[0];
    }

    @Override
    public void close() {
        client.close();
        nodes.close();
    }
}
