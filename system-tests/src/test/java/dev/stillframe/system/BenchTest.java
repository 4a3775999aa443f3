package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The benchmark on real processes. Its verdict depends on the machine's speed, so only its findings are asserted. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchTest {
    /** One unit of each product, so that orders sell out too. */
    private static final String WORKLOAD = """
            seed = 1
            warmup_s = 2
            data = { products = 300, users = 40, sellers = 10, stock = 1 }

            [[phase]]
            seconds = 4
            pages = 1.0
            updates = 1.0
            page_mix = { product = 1, search = 1, cart = 1, seller = 1, home = 1 }
            update_mix = { login = 1, price = 1, restock = 1, review = 1, add_to_cart = 1, checkout = 1 }
            items = [1, 12]
            product_skew = 1.0
            user_skew = 0.5
            drift_s = 2
            hot_writes = 0.8
            anonymous = 0.3
            read_after_write = 0.5
            runaway = 0.05
            latency_ms = 1000
            stale_ms = 2000
            update_ms = 5000
            good = 0.0
            good_second = 0.0
            good_updates = 0.0
            """;

    private static final String KILL = """
            [[fault]]
            at_s = 1
            for_s = 1
            kind = "kill"
            who = "leader"
            group = "inventory"
            """;

    @TempDir
    Path dir;

    /** Returns the report of a run whose answers were all right. */
    private JsonNode bench(String workload, Object... where) throws IOException {
        Path file = Files.writeString(dir.resolve("workload.toml"), workload);
        Path reportFile = dir.resolve("report.json");
        Files.deleteIfExists(reportFile);
        Cli run =
                Cli.run(Stream.concat(Stream.of("bench", file, "--rate", 25, "--report", reportFile), Stream.of(where))
                        .toArray());
        assertThat(reportFile).as(run.err()).exists();
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.required("wrong").asLong()).as(run.out()).isZero();
        assertThat(report.path("pages_checked").asLong()).isPositive();
        assertThat(run.status()).isEqualTo(report.path("passed").asBoolean() ? 0 : 1);
        return report;
    }

    @Test
    void everyPageIsRightWhileALeaderIsKilled() throws IOException {
        JsonNode report = bench(WORKLOAD + KILL, "--groups", 2, "--replicas", 3);
        assertThat(report.path("broken").toString()).doesNotContain("unplanned", "converge", "digest");
    }

    @Test
    void everyPageIsRightThroughADeploymentAndALateGroupOnSharedNodes() throws IOException {
        String faults = """
                [[fault]]
                at_s = 0
                for_s = 1
                kind = "deploy"

                [[fault]]
                at_s = 1
                for_s = 2
                kind = "late"
                group = "auth"
                lag_ms = 200
                """;

        JsonNode report = bench(WORKLOAD + faults, "--groups", 2, "--replicas", 1, "--nodes", 1);

        assertThat(report.at("/recovery/faults").findValuesAsText("what")).containsExactly("deploy", "late");
        assertThat(report.path("left_out").asLong()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"wipe", "replace"})
    void aLeaderThatLosesItsDiskRejoinsBesideClientsThatStall(String kind) throws IOException {
        JsonNode report =
                bench(WORKLOAD + "stalled = 4\n" + KILL.replace("kill", kind), "--groups", 1, "--replicas", 3);
        assertThat(report.path("broken").toString()).doesNotContain("unplanned", "converge", "digest");
        assertThat(report.at("/recovery/faults/0/what").asText()).isEqualTo(kind + " leader");
        for (String resource : List.of("resident_bytes", "disk_bytes", "descriptors")) {
            assertThat(report.at("/resources/never_struck/" + resource + "/quarters")
                            .valueStream())
                    .anyMatch(amount -> amount.asLong() > 0);
        }
    }

    @Test
    void theFeedIsTimedAndEachChangedRowIsReadBack() {
        assertThat(Cli.run("bench", "stages", "--feed", "--scale", 0.001, "--seconds", 1)
                        .output())
                .contains("A changed row takes");
    }

    @Test
    void aSecondRunGoesOnFromTheFirstsState() throws IOException {
        try (var cluster = TestCluster.start(TestCluster.plan(2, 1), dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            bench(WORKLOAD, "--cluster", folder);
            JsonNode second = bench(WORKLOAD, "--cluster", folder, "--seed", 2);
            assertThat(second.at("/setup/data_seed").asLong()).isEqualTo(1);

            assertThat(Cli.run("bench", dir.resolve("workload.toml"), "--rate", 1, "--scale", 2, "--cluster", folder)
                            .complaint())
                    .contains("this cluster was filled with");
        }
    }
}
