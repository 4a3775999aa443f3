package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.Backup;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data of 0.3.0 that {@code upgrade --check} would have stopped keeps every row, and takes updates once it has the right jars. */
class UncheckedUpgradeTest {
    private static final Recording RELEASED = Recording.THIRD_RELEASE;
    private static final String CHURN = "{\"name\": \"a\", \"seed\": 1, \"puts\": 1, \"deletes\": 1}";
    private static final String PAY_C = "{\"owner\": \"c\", \"coins\": 1}";

    @TempDir
    Path dir;

    @Test
    void whenItsDisksAreUpgraded() throws IOException {
        try (TestCluster cluster = TestCluster.upgrade(RELEASED.copyTo(dir.resolve("cluster")))) {
            assertKeptUntilMended(cluster);
        }
    }

    @Test
    void whenItsBackupIsRestored() throws IOException {
        var restored = Backup.open(RELEASED.resolve("backup")).restore(TestCluster.plan(2, 1), dir.resolve("cluster"));
        try (TestCluster cluster = TestCluster.of(restored)) {
            cluster.nodes.startAll();
            assertKeptUntilMended(cluster);
        }
    }

    private static void assertKeptUntilMended(TestCluster cluster) throws IOException {
        String[] admin = {"Authorization", "Bearer " + cluster.folder().adminKey()};
        Path folder = cluster.folder().path();
        assertThat(result(cluster, "read/desk/everything", "null"))
                .isEqualTo(RELEASED.saved("answer.json").required("result"));
        assertThat(result(cluster, "read/purses/get", "\"c\"")).hasToString("{\"coins\":11}");
        assertThat(cluster.call(0, "update/shelf/churn", CHURN, admin).message())
                .contains("shelf.rows", "perShard()");
        assertThat(cluster.call(0, "update/purses/pay", PAY_C, admin).message()).contains("memo");

        Cli.run("deploy", RELEASED.resolve("archive-mended.jar"), "--cluster", folder)
                .output();
        Cli.run("deploy", RELEASED.resolve("annex-mended.jar"), "--cluster", folder)
                .output();

        assertThat(result(cluster, "read/desk/everything", "null"))
                .isEqualTo(RELEASED.saved("answer.json").required("result"));
        assertThat(result(cluster, "update/shelf/churn", CHURN).asInt()).isOne();
        assertThat(result(cluster, "update/purses/pay", PAY_C).asInt()).isEqualTo(12);
        for (char owner = 'a'; owner <= 'l'; owner++) {
            assertThat(result(cluster, "read/purses/get", "\"" + owner + "\"")
                            .path("memo")
                            .asText())
                    .isEqualTo("of " + owner);
        }
        assertThat(Cli.run("timers", "list", "--cluster", folder).output()).contains("pay");
        assertThat(Cli.run("messages", "list", "--cluster", folder).output()).contains("too few coins");
        assertThat(retryOfThePayment(cluster).get("heights"))
                .isEqualTo(RELEASED.saved("paid.json").required("heights"));
        assertThat(result(cluster, "read/purses/get", "\"a\"").path("coins").asInt())
                .isEqualTo(15);
    }

    /** Its salted key was stored for a caller with no client key, before the service was resharded and moved. */
    private static JsonNode retryOfThePayment(TestCluster cluster) {
        var config = cluster.folder().config();
        var retry = HttpRequest.newBuilder(config.url(config.member(0)).resolve("/v1/update/purses/pay"))
                .header("Idempotency-Key", "paid")
                .POST(HttpRequest.BodyPublishers.ofString("{\"owner\": \"a\", \"coins\": 5}"));
        return TestCluster.Result.of(cluster.admin().send(0, retry, TestCluster.PATIENCE))
                .body();
    }

    private static JsonNode result(TestCluster cluster, String call, String argument) {
        return cluster.succeed(0, call, argument, "Stillframe-Consistency", "fresh")
                .body()
                .path("result");
    }
}
