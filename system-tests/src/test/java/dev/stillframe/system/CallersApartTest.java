package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.system.TestCluster.Result;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crowds of callers with TLS and both versions of HTTP, whose connections move between the lanes of a node that keeps losing its cores. */
class CallersApartTest {
    private static final int CALLERS = 16;
    private static final int CALLS_AT_ONCE = 6;
    private static final int LEAST_ANSWERS = 1_000;
    private static final int LEAST_MOVES = 100;
    private static final List<String> METHODS = List.of("read/shop/a", "update/shop/b", "read/shop/c", "update/shop/d");
    private static final Pattern MOVED = Pattern.compile("(?m)^stillframe_http_connections_moved\\S* (\\d+)");

    private static final String SHOP = """
            static String ran(Context cx, String method, String tag) {
                return ((Caller.Outside) cx.caller()).key() + " " + method + " " + tag;
            }
            @Exposed public static String a(Read cx, String tag) { return ran(cx, "read/shop/a", tag); }
            @Exposed public static String b(Update cx, String tag) { return ran(cx, "update/shop/b", tag); }
            @Exposed public static String c(Read cx, String tag) { return ran(cx, "read/shop/c", tag); }
            @Exposed public static String d(Update cx, String tag) { return ran(cx, "update/shop/d", tag); }
            """;

    private record Caller(String name, String key, HttpClient.Version version) {}

    private final AtomicInteger tags = new AtomicInteger();
    private final AtomicInteger answers = new AtomicInteger();

    @Test
    void eachCallRunsAsItsOwnCallerAndMethodWithItsOwnArgument(@TempDir Path dir) throws IOException {
        ClusterPlan shape = TestCluster.plan(1, 1);
        new ClusterPlan(shape.topology(), shape.firstPort(), List.of("127.0.0.1"), true, shape.limits()).create(dir);
        List<Caller> callers = IntStream.range(0, CALLERS)
                .mapToObj(number -> new Caller(
                        "caller-" + number,
                        ClientKeys.add(ClusterFolder.open(dir), "caller-" + number, false, false, false, List.of()),
                        HttpClient.Version.values()[number % 2]))
                .toList();
        var options = new LocalCluster.Options(256, false, List.of("-XX:TieredStopAtLevel=1", "-Dstillframe.lanes=4"));
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(dir), options)) {
            cluster.admin().deploy(TestJars.service(SHOP), 1);
            cluster.succeed(0, "update/shop/b", "\"\"");
            URI url = cluster.folder().config().url(cluster.folder().config().member(0));
            SSLContext tls = cluster.folder().sslContext();

            for (int crowd = 0; answers.get() < LEAST_ANSWERS || moves(cluster) < LEAST_MOVES; crowd++) {
                assertThat(crowd).as("crowds, with %s answers", answers).isLessThan(200);
                var visits = CompletableFuture.allOf(callers.stream()
                        .map(caller ->
                                CompletableFuture.runAsync(() -> visit(caller, url, tls), Thread::startVirtualThread))
                        .toArray(CompletableFuture[]::new));
                while (!visits.isDone()) {
                    cluster.nodes.freeze(0);
                    LockSupport.parkNanos(15_000_000);
                    cluster.nodes.resume(0);
                    LockSupport.parkNanos(30_000_000);
                }
                cluster.nodes.requireNoUnplannedExit();
                visits.join();
            }
        }
    }

    /** A connection moves after its first reply, just as the next calls come. */
    private void visit(Caller caller, URI url, SSLContext tls) {
        try (var http = HttpClient.newBuilder()
                .sslContext(tls)
                .version(caller.version())
                .build()) {
            call(caller, url, http).join();
            for (int round = 0; round < 2; round++) {
                IntStream.range(0, caller.version() == HttpClient.Version.HTTP_2 ? CALLS_AT_ONCE : 2)
                        .mapToObj(_ -> call(caller, url, http))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
    }

    private CompletableFuture<Void> call(Caller caller, URI url, HttpClient http) {
        int tag = tags.incrementAndGet();
        String method = METHODS.get(tag % METHODS.size());
        var request = HttpRequest.newBuilder(url.resolve("/v1/" + method))
                .header("Authorization", "Bearer " + caller.key())
                .timeout(TestCluster.PATIENCE)
                .POST(HttpRequest.BodyPublishers.ofString("\"" + tag + "\""))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).thenAccept(response -> {
            assertThat(response.version()).isEqualTo(caller.version());
            Result result = Result.of(response);
            if (result.status() == 200) {
                assertThat(result.body().path("result").asText()).isEqualTo(caller.name() + " " + method + " " + tag);
                answers.incrementAndGet();
            } else {
                assertThat(result.code())
                        .as(result.message())
                        .isIn("overloaded", "deadline", "unavailable", "outcome_unknown");
            }
        });
    }

    private static int moves(TestCluster cluster) {
        return MOVED.matcher(new String(cluster.get(0, "/metrics").body(), StandardCharsets.UTF_8))
                .results()
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .sum();
    }
}
