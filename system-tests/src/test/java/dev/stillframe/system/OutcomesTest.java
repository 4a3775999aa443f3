package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log holds what updates did, so a restart runs none of them again. */
class OutcomesTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);
            static final Table<Integer, byte[]> BLOBS = Table.of("blobs", Integer.class, byte[].class);

            public record Fill(int from, int rows, int seed) {}

            @Exposed public static String overflow(Update cx, int key) {
                String message = "";
                for (int i = 0; i < 12_000; i++) {
                    try { Math.multiplyExact(Long.MAX_VALUE, 100L + i); } catch (ArithmeticException e) { message = "" + e.getMessage(); }
                }
                cx.put(NOTES, key, message);
                return message;
            }

            @Exposed public static String note(Read cx, int key) { return cx.get(NOTES, key).orElse(null); }

            @Exposed public static void fill(Update cx, Fill fill) {
                byte[] blob = new byte[100_000];
                blob[0] = (byte) fill.seed();
                for (int i = 0; i < fill.rows(); i++) { cx.put(BLOBS, fill.from() + i, blob); }
            }
            """);

    @TempDir
    Path dir;

    @Test
    void whatWarmReplicasAcknowledgedIsWhatColdOnesServe() throws IOException {
        ClusterFolder folder = TestCluster.plan(1, 3)
                .withLimits(Limits.DEFAULTS
                        .with(Limit.UPDATE_CPU_MS, 30_000)
                        .with(Limit.STEPS, 1 << 30)
                        .with(Limit.ALLOCATION_BYTES, 1 << 30))
                .create(dir);
        try (var cluster = TestCluster.start(folder)) {
            cluster.admin().deploy(JAR, 1);
            var hasty = new LocalCluster.Options(192, true, List.of("-XX:+OmitStackTraceInFastThrow", "-Xbatch"));
            restart(cluster, hasty);
            List<JsonNode> replies = IntStream.range(0, 4)
                    .mapToObj(key -> overflow(cluster, key))
                    .toList();

            restart(cluster, TestCluster.OPTIONS);

            for (int key = 0; key < replies.size(); key++) {
                assertThat(overflow(cluster, key)).isEqualTo(replies.get(key));
                for (int node = 0; node < 3; node++) {
                    assertThat(cluster.succeed(node, "read/shop/note", "" + key, "Stillframe-Consistency", "fresh")
                                    .body()
                                    .get("result"))
                            .isEqualTo(replies.get(key).get("result"));
                }
            }
            assertThat(cluster.admin().status())
                    .allSatisfy(status -> assertThat(
                                    status.json().at("/counters/rebuilds").asText())
                            .isEqualTo("0"));
        }
    }

    @Test
    void aNearlyFullGroupTakesTheLargestUpdatesOverAndOver() throws IOException {
        try (var cluster = TestCluster.start(TestCluster.plan(1, 3), dir)) {
            cluster.admin().deploy(JAR, 1);

            // 70 rows are just under 5% of the heap that the shares refer to, and nine times that is 42%.
            for (int round = 0; round < 27; round++) {
                cluster.succeed(
                        round % 3,
                        "update/shop/fill",
                        "{\"from\": %d, \"rows\": 70, \"seed\": %d}".formatted(round % 9 * 70, round));
            }

            assertThat(cluster.nodes.unplannedExits()).isEmpty();
        }
    }

    private static JsonNode overflow(TestCluster cluster, int key) {
        return cluster.succeed(0, "update/shop/overflow", "" + key, "Idempotency-Key", "key " + key)
                .body();
    }

    private static void restart(TestCluster cluster, LocalCluster.Options options) {
        IntStream.range(0, 3).forEach(cluster.nodes::kill);
        IntStream.range(0, 3).forEach(node -> cluster.nodes.start(node, options));
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
    }
}
