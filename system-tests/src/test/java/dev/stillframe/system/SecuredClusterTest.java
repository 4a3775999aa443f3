package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.client.Options;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.system.TestCluster.Result;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster as it runs off loopback, with TLS and keys, on three of this machine's addresses where it has them. */
class SecuredClusterTest {
    private static final String WALK = "read/cell-0/walk";
    private static final String PUT = "{\"key\": \"a\", \"value\": \"1\"}";

    @TempDir
    static Path dir;

    private static ClusterPlan plan;
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        ClusterPlan shape = TestCluster.plan(1, 3);
        List<String> hosts = System.getProperty("os.name").equals("Linux")
                ? List.of("127.0.0.1", "127.0.0.2", "localhost")
                : List.of("127.0.0.1", "localhost");
        plan = new ClusterPlan(shape.topology(), shape.firstPort(), hosts, true, shape.limits());
        cluster = TestCluster.start(plan, dir.resolve("cluster"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLargeValueCrossesEncryptedLinks() {
        String value = "x".repeat(1 << 20);
        String token = cluster.succeed(1, "update/cell-0/put", "{\"key\": \"big\", \"value\": \"" + value + "\"}")
                .token();

        Result read = cluster.succeed(0, WALK, "{\"keys\": [\"big\"]}", "Stillframe-Token", token);

        assertThat(read.body().at("/result/values/big").asText()).hasSameSizeAs(value);
    }

    @Test
    void anyClientOfHttp2GetsLargeValuesAndWatchesOnOneConnection() throws IOException, InterruptedException {
        var http = HttpClient.newBuilder()
                .sslContext(cluster.folder().sslContext())
                .build();
        try {
            var url = cluster.folder().config().url(cluster.folder().config().member(0));
            BiFunction<String, String, HttpRequest> post = (call, body) -> HttpRequest.newBuilder(
                            url.resolve("/v1/" + call))
                    .header("Authorization", "Bearer " + cluster.folder().clientKey())
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            String value = "y".repeat(1 << 20);

            var watch = http.send(post.apply("watch/cell-0/walk", "{\"keys\": [\"wide\"]}"), BodyHandlers.ofLines());
            var put = http.send(
                    post.apply("update/cell-0/put", "{\"key\": \"wide\", \"value\": \"" + value + "\"}"),
                    BodyHandlers.ofString());

            assertThat(put.version()).isEqualTo(HttpClient.Version.HTTP_2);
            assertThat(put.statusCode()).isEqualTo(200);
            assertThat(watch.body().anyMatch(line -> line.contains(value))).isTrue();
        } finally {
            http.shutdownNow();
        }
    }

    @Test
    void aSharedConnectionOutlivesNoKey() throws IOException {
        Path path = cluster.folder().path();
        String key = ClientKeys.add(ClusterFolder.open(path), "sharer", false, false, true, List.of());
        cluster.succeed(0, WALK, "{}", "Authorization", "Bearer " + key);
        var url = cluster.folder().config().url(cluster.folder().config().member(0));
        try (var client = StillframeClient.builder(url.toString())
                .onlyGivenNodes()
                .key(key)
                .authority(cluster.folder().authorityCertificate())
                .build()) {
            Options patient = Options.DEFAULT.withDeadline(Duration.ofSeconds(10)); // Each begins with a handshake.
            Runnable read = () -> client.read("cell-0", "walk", Map.of(), Object.class, patient);
            eventually("its reads share a connection", () -> {
                Stream.generate(() -> CompletableFuture.runAsync(read, Thread::startVirtualThread))
                        .limit(128)
                        .toList()
                        .forEach(call -> call.exceptionally(failure -> {
                                    // A cold or starved node may refuse part of such a burst, or be late with it.
                                    assertThat(failure).hasMessageFindingMatch("overloaded|deadline");
                                    return null;
                                })
                                .join());
                return Pattern.compile("http_connections_shared\\S* [1-9]")
                        .matcher(new String(cluster.get(0, "/metrics").body(), StandardCharsets.UTF_8))
                        .find();
            });
            read.run();

            ClientKeys.revoke(ClusterFolder.open(path), "sharer");
            eventually(
                    "the key is refused",
                    () -> cluster.call(0, WALK, "{}", "Authorization", "Bearer " + key)
                                    .status()
                            == 401);

            assertThatThrownBy(read::run).hasMessageContaining("unauthorized");
        }
    }

    @Test
    void onlyHealthNeedsNoKey() throws IOException, InterruptedException {
        try (var http = HttpClient.newBuilder()
                .sslContext(cluster.folder().sslContext())
                .build()) {
            var url = cluster.folder().config().url(cluster.folder().config().member(0));
            for (String path : List.of(
                    "/v1/health", "/v1/" + WALK, "/metrics", "/v1/admin/status", "/v1/survey", "/v1/openapi.json")) {
                int status = http.send(HttpRequest.newBuilder(url.resolve(path)).build(), BodyHandlers.discarding())
                        .statusCode();
                assertThat(status).as(path).isEqualTo(path.equals("/v1/health") ? 200 : 401);
            }
        }
    }

    @Test
    void theClientKeyGetsNoProofsOrTracesAndCannotAdminister() {
        assertThat(cluster.call(0, WALK, "{}", "Stillframe-Trace", "true").message())
                .contains("no right to ask for traces");
        assertThat(cluster.get(0, "/v1/survey").statusCode()).isEqualTo(403);
        assertThat(cluster.call(0, WALK, "{}", "Stillframe-Proof", "true").code())
                .isEqualTo("unauthorized");
        assertThat(cluster.call(0, "admin/force-election", "").status()).isEqualTo(403);
    }

    @Test
    void aLimitedKeyWorksWithinItsRightsUntilItIsRevoked() {
        Path path = cluster.folder().path();
        String key = ClientKeys.add(ClusterFolder.open(path), "viewer", false, false, true, List.of("cell-0"));
        String[] viewer = {"Authorization", "Bearer " + key};

        cluster.succeed(0, WALK, "{}", viewer);
        assertThat(cluster.call(0, "read/cell-1/walk", "{}", viewer).message()).contains("may call only [cell-0]");
        assertThat(cluster.call(0, "update/cell-0/put", PUT, viewer).message()).contains("reads only");
        assertThat(Result.of(cluster.get(0, "/v1/openapi.json", viewer))
                        .body()
                        .get("paths")
                        .fieldNames())
                .toIterable()
                .contains("/v1/read/cell-{shard}/walk")
                .allMatch(described -> described.startsWith("/v1/read/"));

        ClientKeys.revoke(ClusterFolder.open(path), "viewer");
        eventually(
                "the key is refused", () -> cluster.call(0, WALK, "{}", viewer).status() == 401);
    }

    @Test
    void onlyAKeyWithThatRightReadsAndFollowsATable() {
        Path path = cluster.folder().path();
        String[] caller = {
            "Authorization",
            "Bearer " + ClientKeys.add(ClusterFolder.open(path), "caller", false, true, false, List.of())
        };
        String[] follower = {
            "Authorization",
            "Bearer "
                    + ClientKeys.add(
                            ClusterFolder.open(path), "follower", false, false, true, List.of("cell"), true, _ -> {})
        };
        String table = "/v1/tables/cell/values/";
        eventually(
                "the key works", () -> cluster.get(0, table + "rows", follower).statusCode() == 200);
        String token = Result.of(cluster.get(0, table + "changes", follower))
                .body()
                .get("token")
                .asText();

        cluster.succeed(0, "update/cell-0/put", PUT, caller);

        eventually(
                "the change comes",
                () -> Result.of(cluster.get(0, table + "changes?token=" + token, follower))
                        .body()
                        .at("/changes/0/shard")
                        .asText()
                        .equals("cell-0"));
        assertThat(cluster.get(0, table + "rows", caller).statusCode()).isEqualTo(403);
        assertThat(cluster.get(0, "/v1/tables/other/rows/rows", follower).statusCode())
                .isEqualTo(403);
    }

    @Test
    void aKeyCoversItsServicesShardsButNoServiceThatIsNamedLikeOne() throws IOException {
        cluster.admin().deploy(TestJars.compile("""
                @Application(name = "shop", services = {Api.class, Next.class}) class Shop {}
                @Service(name = "api") class Api { @Exposed public static int get(Read cx) { return 1; } }
                @Service(name = "api-2") class Next { @Exposed public static int get(Read cx) { return 2; } }
                """), 1);
        String key = ClientKeys.add(
                ClusterFolder.open(cluster.folder().path()), "first", false, false, false, List.of("api", "cell"));
        String[] first = {"Authorization", "Bearer " + key};

        cluster.succeed(0, "read/cell-3/walk", "{}", first);
        cluster.succeed(0, "read/api/get", "{}", first);

        // Clients sort their rows again on this refusal, as after a resharding.
        assertThat(cluster.call(0, "update/cell-24/id", "{}", first).code()).isEqualTo("not_found");
        assertThat(cluster.call(0, "read/api-3/get", "{}", first).status()).isEqualTo(403);
        assertThat(cluster.call(0, "read/api-2/get", "{}", first).status()).isEqualTo(403);
        assertThat(Result.of(cluster.get(0, "/v1/openapi.json", first))
                        .body()
                        .get("paths")
                        .fieldNames())
                .toIterable()
                .contains("/v1/read/api/get")
                .doesNotContain("/v1/read/api-2/get");
    }

    /** Java takes a bare end of stream for a clean one, so this counts the bytes that come after the reply. */
    @Test
    void theLastReplyIsFollowedByCloseNotify() throws IOException {
        Member node = cluster.folder().config().member(0);
        try (var plain = new Socket(node.host(), node.httpPort());
                Socket secured = cluster.folder()
                        .sslContext()
                        .getSocketFactory()
                        .createSocket(plain, node.host(), node.httpPort(), false)) {
            secured.getOutputStream()
                    .write("GET /v1/health HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            byte[] reply = new byte[4096];
            int length = secured.getInputStream().read(reply);

            assertThat(new String(reply, 0, length, StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .endsWith("}");
            // A record's header, an alert, its type and a tag.
            assertThat(plain.getInputStream().readAllBytes()).hasSize(5 + 2 + 1 + 16);
        }
    }

    @Test
    void noRouteNamesAServiceToAKeyThatMayNotCallIt() throws IOException {
        cluster.admin().deploy(TestJars.compile("""
                @Application(name = "clinic", services = {Desk.class, Biopsy.class}) class Clinic {}
                @Service(name = "desk") class Desk { @Exposed public static int get(Read cx) { return 1; } }
                @Service(name = "biopsy") class Biopsy {
                    @Exposed public static int get(Read cx) { return 2; }
                    @Exposed public static void put(Update cx) { throw new Rejected("no"); }
                }
                """), 1);
        List<String> services = List.of("desk", "cell-0");
        String key = ClientKeys.add(
                ClusterFolder.open(cluster.folder().path()), "desk", false, false, false, services, true, _ -> {});
        String[] desk = {"Authorization", "Bearer " + key};

        for (int node = 0; node < 3; node++) {
            cluster.succeed(node, "read/desk/get", "{}", desk);
            cluster.succeed(node, "read/biopsy/get", "{}");
            assertThat(cluster.call(node, "update/biopsy/put", "{}").code()).isEqualTo("rejected");

            // Only a leader has figures for each shard.
            boolean leads = cluster.admin().status(node).isLeader();
            assertThat(cluster.get(node, "/metrics").body()).asString().contains("biopsy", leads ? "cell-1" : "cell");
            assertThat(cluster.get(node, "/metrics", desk).body())
                    .asString()
                    .contains("desk", leads ? "cell-0" : "stillframe_ready");
            for (String path : List.of(
                    "/metrics",
                    "/v1/openapi.json",
                    "/v1/nodes",
                    "/v1/ready",
                    "/v1/survey",
                    "/v1/admin/status",
                    "/v1/tables/desk/none/rows",
                    "/v1/tables/cell-0/values/rows",
                    "/v1/tables/cell-0/values/changes")) {
                assertThat(cluster.get(node, path, desk).body())
                        .asString()
                        .as(path)
                        .doesNotContain("biopsy", "cell-1");
            }
        }
    }

    @Test
    void aKeySentInTheClearGetsNoAnswerAndIsNotLogged() throws IOException {
        Member node = cluster.folder().config().member(0);
        String key = cluster.folder().adminKey();
        for (int port : List.of(node.httpPort(), node.linkPort())) {
            try (var socket = new Socket(node.host(), port)) {
                String request = "GET /v1/admin/status HTTP/1.1\r\nAuthorization: Bearer " + key + "\r\n\r\n";
                socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
                assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
                        .doesNotContain("HTTP");
            }
        }
        cluster.succeed(0, WALK, "{}");

        String hex = HexFormat.of().formatHex(key.getBytes(StandardCharsets.UTF_8));
        assertThat(cluster.nodes.logFile(0)).content().contains("turned away").doesNotContain(key, hex);
    }

    @Test
    void aPeerWithoutACertificateIsTurnedAway() throws IOException {
        Member node = cluster.folder().config().member(0);
        try (Socket socket =
                cluster.folder().sslContext().getSocketFactory().createSocket(node.host(), node.linkPort())) {
            assertThatThrownBy(() -> socket.getInputStream().read()).hasMessageContaining("certificate_required");
        }
    }

    @Test
    void anotherClustersNodeAtAMembersAddressIsTurnedAway() {
        cluster.nodes.stop(2);
        try (var other = new LocalCluster(plan.create(dir.resolve("other")), TestCluster.OPTIONS)) {
            other.start(2);
            eventually("it has tried to join", () -> log(other.logFile(2)).contains("cannot reach g0-r0"));
            eventually("it answers", () -> !other.admin().status(2).isDown());

            assertThat(other.admin().status(2).json().at("/gauges/links").asInt(-1))
                    .isZero();
            assertThat(cluster.admin().status(2).isDown()).isTrue();
            cluster.succeed(0, "update/cell-0/put", PUT);
        } finally {
            cluster.nodes.start(2);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
        }
    }

    @Test
    void metricsAreInPrometheusFormat() {
        try (var client = new AdminClient(cluster.folder(), cluster.folder().clientKey())) {
            byte[] body = client.send(0, client.request(0, "/metrics"), TestCluster.PATIENCE)
                    .body();

            assertThat(new String(body, StandardCharsets.UTF_8))
                    .contains("# TYPE stillframe_reads_total counter", "stillframe_failures_total{code=\"cycle\"} 0.0");
        }
    }

    private static String log(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
