package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code call}, and a plain HTTP client, are told of an update. */
class CallCommandTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> COUNTS = Table.of("counts", Integer.class, Integer.class);

            @Exposed public static int add(Update cx, int key) {
                int count = cx.get(COUNTS, key).orElse(0) + 1;
                cx.put(COUNTS, key, count);
                return count;
            }

            @Exposed public static Map<String, Integer> odd(Update cx, int key) {
                return Map.of("cut" + (char) 0xd83d, add(cx, key), "k".repeat(60_000), 0);
            }
            """);

    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start(TestCluster.plan(1, 1), dir);
        cluster.admin().deploy(JAR, 1);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void anAnswerIsPrintedWhateverKeysItsMapsHave() throws IOException {
        Files.deleteIfExists(dir.resolve("client.token"));

        String answer =
                Cli.run("call", "update", "shop", "odd", 1, "--cluster", dir).output();

        assertThat(answer).contains("k".repeat(60_000), PrivateFile.read(dir.resolve("client.token")));
    }

    @Test
    void aRepeatGetsTheFirstReplyButNoTokenOlderThanItSent() {
        JsonNode first = cluster.succeed(0, "update/shop/add", "2", "Idempotency-Key", "two")
                .body();
        String later =
                cluster.succeed(0, "update/shop/add", "2").body().get("token").asText();

        JsonNode repeat = cluster.succeed(
                        0, "update/shop/add", "2", "Idempotency-Key", "two", "Stillframe-Token", later)
                .body();

        assertThat(repeat.get("result")).isEqualTo(first.get("result"));
        assertThat(repeat.get("heights")).isEqualTo(first.get("heights"));
        assertThat(repeat.get("token").asText()).isEqualTo(later);
    }

    @Test
    void aCallThatIsMeantForAnotherClusterIsRefusedUnrun() {
        String own = TestCluster.Result.of(cluster.get(0, "/v1/nodes"))
                .body()
                .get("cluster")
                .asText();

        assertThat(cluster.call(0, "update/shop/add", "4", "Stillframe-Cluster", "0" + own)
                        .code())
                .isEqualTo("unavailable");
        assertThat(cluster.succeed(0, "update/shop/add", "4", "Stillframe-Cluster", own, "Idempotency-Key", "four")
                        .body()
                        .get("result")
                        .asInt())
                .isOne();
    }

    @Test
    void aReplyFromBeforeTheTokenIsNotPrinted(@TempDir Path other) throws IOException {
        byte[] old =
                cluster.succeed(0, "update/shop/add", "5").body().toString().getBytes(UTF_8);
        String later =
                cluster.succeed(0, "update/shop/add", "5").body().get("token").asText();
        Member node = TestCluster.plan(1, 1).create(other).config().members().getFirst();
        PrivateFile.write(other.resolve("client.token"), later);
        HttpServer cache = HttpServer.create(new InetSocketAddress(node.host(), node.httpPort()), 0, "/", exchange -> {
            exchange.sendResponseHeaders(200, old.length);
            exchange.getResponseBody().write(old);
            exchange.close();
        });
        cache.start();
        try {
            assertThat(Cli.run("call", "update", "shop", "add", 5, "--node", node.id(), "--cluster", other)
                            .complaint())
                    .contains("outcome_unknown", "ignores the token");
        } finally {
            cache.stop(0);
        }
    }

    @Test
    void aKeyThatAHeaderWouldTrimIsRefused() {
        assertThat(Cli.run("call", "update", "shop", "add", 3, "--idempotency-key", "three ", "--cluster", dir)
                        .complaint())
                .contains("space");
    }
}
