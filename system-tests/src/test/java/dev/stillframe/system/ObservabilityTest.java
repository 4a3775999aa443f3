package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Installation;
import dev.stillframe.system.TestCluster.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Traces, slow calls, rows, the survey, the OpenAPI document and the console's files. The pages themselves are tested in web/. */
class ObservabilityTest {
    private static final String WALK = "read/cell-0/walk";
    private static final String TWO_HOPS = "{\"calls\": [{\"service\": \"cell-1\", \"keys\": [\"a\"]}]}";
    private static final String TRACE_ID = "0123456789abcdef0123456789abcdef";
    private static final String PARENT = "00-" + TRACE_ID + "-fedcba9876543210-01";

    @TempDir
    static Path dir;

    private static TestCluster cluster;
    private static String tracer;

    @BeforeAll
    static void start() {
        Path path = TestCluster.plan(2, 1).create(dir.resolve("cluster")).path();
        tracer = "Bearer " + ClientKeys.add(ClusterFolder.open(path), "tracer", false, true, false, List.of());
        cluster = TestCluster.start(ClusterFolder.open(path));
        cluster.succeed(0, WALK, TWO_HOPS);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTraceNamesEachHopAndContinuesItsParent() {
        JsonNode trace = trace(PARENT);

        assertThat(trace.get("traceparent").asText())
                .startsWith("00-" + TRACE_ID)
                .isNotEqualTo(PARENT);
        assertThat(trace.at("/calls/0/service").asText()).isEqualTo("cell-1");
        assertThat(trace.at("/calls/0/group").asText()).isEqualTo("g1");
    }

    @Test
    void aCallerWithNoKeyGetsNeitherAProofNorATrace() {
        for (String header : List.of("Stillframe-Proof", "Stillframe-Trace")) {
            assertThat(cluster.call(0, WALK, TWO_HOPS, header, "true").code()).isEqualTo("unauthorized");
        }
    }

    @Test
    void theCallCommandAsksWithAKeyThatMay() {
        assertThat(Cli.run(
                                "call",
                                "read",
                                "cell-0",
                                "walk",
                                "{}",
                                "--trace",
                                "--cluster",
                                cluster.folder().path())
                        .output())
                .contains("traceparent");
    }

    @Test
    void anUpdateAndAFailingReadHaveTracesOnlyIfTheyAsk() {
        String[] traced = {"Authorization", tracer, "Stillframe-Trace", "true"};
        String recording = "{\"key\": \"r\", \"call\": {\"service\": \"cell-1\"}}";
        JsonNode update =
                cluster.succeed(0, "update/cell-0/record", recording, traced).body();
        assertThat(update.at("/trace/runs").asInt()).isGreaterThan(1);
        assertThat(update.at("/trace/methods/0/method").asText()).isEqualTo("walk");

        assertThat(cluster.call(0, "read/cell-0/spin", "{}", traced)
                        .body()
                        .at("/trace/methods/0/steps")
                        .asLong())
                .isGreaterThan(1_000_000);
        assertThat(cluster.call(0, "read/cell-0/spin", "{}").body().has("trace"))
                .isFalse();
        assertThat(cluster.call(0, "update/cell-0/id", "{}", "Stillframe-Trace", "true")
                        .code())
                .isEqualTo("unauthorized");
    }

    @Test
    void topRanksTheMethodsAndKeepsSlowCallsForAdmins() {
        Path folder = cluster.folder().path();
        assertThat(cluster.call(1, "read/cell-1/spin", "{}").code()).isEqualTo("over_budget");
        assertThat(cluster.call(1, "read/cell-1/made_up", "{}").code()).isEqualTo("not_found");

        assertThat(Cli.run("top", "--cluster", folder).output())
                .containsPattern("cell.spin .* \\d over_budget")
                .doesNotContain("made_up");
        assertThat(Cli.run("top", "cell.spin", "--slow", "--cluster", folder).output())
                .contains("for client", "over_budget: cell-1.spin", "(1 unfinished)");
        assertThat(cluster.get(1, "/metrics").body())
                .asString()
                .contains("stillframe_method_failures_total{code=\"over_budget\",method=\"spin\",service=\"cell\"} 1");
        for (String path : List.of("/v1/admin/calls", "/v1/admin/tables", "/v1/survey?calls=1")) {
            assertThat(cluster.get(0, path, "Authorization", tracer).statusCode())
                    .as(path)
                    .isEqualTo(403);
        }
    }

    @Test
    void aFileOfChangesIsCheckedFirstAndCanBeRunAgain() throws IOException {
        Path folder = cluster.folder().path();
        String line = "{\"shard\": \"cell-7\", \"key\": \"%s\", \"value\": %s}\n";
        String good = line.formatted("a", "\"1\"") + line.formatted("b", "\"2\"");
        cluster.succeed(0, "update/cell-7/put", "{\"key\": \"b\", \"value\": \"other\"}");

        assertThat(put(good + line.formatted("c", 3)).complaint()).contains("nothing was changed: line 3: value");
        assertThat(put(good + good).complaint()).contains("line 3: line 1 changes the same row");
        assertThat(put(good, "--dry-run").out())
                .contains(
                        "would change 1,",
                        "Would change line 1, key \"a\": {\"value\":\"1\"}",
                        "Would refuse line 2, key \"b\"");
        Cli first = put(good);
        assertThat(first.status()).isOne();
        assertThat(first.out()).contains("Changed 1, found 0", "the row exists, and is \"other\"");
        assertThat(put(good, "--force").output()).contains("Changed 1, found 1");

        Path rows = Files.writeString(
                dir.resolve("rows"),
                Cli.run("rows", "cell.values", "--shard", "cell-7", "--cluster", folder)
                        .output());
        assertThat(rows).hasContent(good.replace(" ", ""));
        assertThat(Cli.run("delete", "cell.values", "--file", rows, "--cluster", folder)
                        .output())
                .contains("Changed 2,");
    }

    private static Cli put(String changes, String... options) throws IOException {
        Path file = Files.writeString(dir.resolve("changes"), changes);
        return Cli.run(Stream.concat(
                        Stream.of(
                                "put",
                                "cell.values",
                                "--file",
                                file,
                                "--cluster",
                                cluster.folder().path()),
                        Stream.of(options))
                .toArray());
    }

    @Test
    void aMalformedParentStartsANewTrace() {
        assertThat(trace("00-" + TRACE_ID + "-zz-01").get("traceparent").asText())
                .matches("00-[0-9a-f]{32}-[0-9a-f]{16}-01")
                .doesNotContain(TRACE_ID);
    }

    @Test
    void aFailedCallReturnsItsSpanAndLogsIt() throws IOException {
        var response = cluster.post(0, "read/cell-0/missing", "{}", "traceparent", PARENT);

        String header = response.headers().firstValue("traceparent").orElseThrow();
        eventually(
                "the log has the call",
                () -> contentOf(cluster.nodes.logFile(0).toFile()).contains("cell-0.missing"));
        assertThat(Files.readString(cluster.nodes.logFile(0)))
                .contains("call=\"cell-0.missing\" code=\"not_found\"")
                .contains("trace_id=\"" + TRACE_ID + "\" span_id=\"" + header.substring(36, 52) + "\"");
        assertThat(cluster.post(0, WALK, "{}").headers().firstValue("traceparent"))
                .isEmpty();
    }

    @Test
    void oneNodeTellsOfAnothersCallsAndRefusals() {
        cluster.succeed(1, WALK, "{}");
        assertThat(cluster.call(1, WALK, "[").code()).isEqualTo("bad_request");

        eventually("the survey has them", () -> {
            JsonNode vitals = Result.of(cluster.get(0, "/v1/survey")).body().at("/groups/1/nodes/0/vitals");
            return vitals.path("role").asText().equals("leader")
                    && vitals.at("/calls/cell").asLong() > 0
                    && vitals.at("/failures/bad_request").asLong() > 0;
        });
    }

    @Test
    void aServicesUpdatesErrorsAndSizeAreMetrics() {
        String put = "{\"key\": \"%d\", \"value\": \"" + "x".repeat(1_000) + "\"}";
        double updates = metric(1, "stillframe_service_updates_total{service=\"cell\",shard=\"cell-1\"}");
        double timed = metric(0, "stillframe_update_seconds_count");
        for (int i = 0; i < 5; i++) {
            assertThat(cluster.call(0, "update/cell-1/put", put.formatted(i)).code())
                    .isEqualTo("ok");
        }
        cluster.call(0, "update/cell-1/put", "[");
        cluster.call(0, "update/made-up/put", "{}");

        assertThat(metric(1, "stillframe_service_updates_total{service=\"cell\",shard=\"cell-1\"}"))
                .isEqualTo(updates + 5);
        assertThat(metric(1, "stillframe_service_rows{service=\"cell\",shard=\"cell-1\"}"))
                .isEqualTo(5);
        assertThat(metric(1, "stillframe_service_bytes{service=\"cell\",shard=\"cell-1\"}"))
                .isGreaterThan(2_500);
        assertThat(metric(0, "stillframe_service_errors_total{code=\"bad_request\",service=\"cell\"}"))
                .isPositive();
        assertThat(metric(0, "stillframe_update_seconds_count")).isEqualTo(timed + 7);
        assertThat(metrics(0)).doesNotContain("made-up");
    }

    @Test
    void theAlertRulesAreSoundAndNameRealMetrics() throws IOException {
        Path rules = Installation.current().home().resolve("alerts.yml");
        var names = Pattern.compile("stillframe_\\w+")
                .matcher(Files.readString(rules))
                .results()
                .map(MatchResult::group);
        assertThat(metrics(0)).contains(names.map(name -> "\n" + name).toList());

        assumeTrue(Files.isExecutable(Path.of("/usr/bin/promtool")), "promtool is not installed");
        assertThat(new Shell(dir).run("promtool check rules " + rules)).contains("SUCCESS");
    }

    @Test
    void anOutageOfEveryNodeIsCritical() throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/promtool")), "promtool is not installed");
        Files.writeString(dir.resolve("outage.yml"), """
                rule_files: ["%s"]
                tests:
                  - interval: 1m
                    input_series: [{ series: 'up{job="stillframe"}', values: 1x5 0x5 }]
                    promql_expr_test:
                      - { eval_time: 4m, expr: 'count(ALERTS)', exp_samples: [] }
                      - eval_time: 9m
                        expr: count(ALERTS{alertstate="firing",severity="critical"})
                        exp_samples: [{ labels: "{}", value: 1 }]
                """.formatted(
                        Installation.current().home().resolve("alerts.yml")));

        assertThat(new Shell(dir).run("promtool test rules outage.yml")).contains("SUCCESS");
    }

    private static String metrics(int node) {
        return new String(cluster.get(node, "/metrics").body(), UTF_8);
    }

    private static double metric(int node, String name) {
        return metrics(node)
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length() + 1)))
                .findFirst()
                .orElseThrow(() -> new AssertionError("there is no metric " + name));
    }

    @Test
    void theOpenApiDocumentDescribesArgumentsAndResults() {
        JsonNode api = Result.of(cluster.get(0, "/v1/openapi.json")).body();

        JsonNode append = api.get("paths").get("/v1/update/cell-{shard}/append").get("post");
        String argument =
                append.at("/requestBody/content/application~1json/schema/$ref").asText();
        assertThat(api.at(argument.substring(1) + "/properties").fieldNames())
                .toIterable()
                .containsExactly("key", "value");
        assertThat(append.at("/parameters/0/schema/maximum").asInt()).isEqualTo(23);
        assertThat(append.at("/responses/200/content/application~1json/schema/properties/result/anyOf/0/type")
                        .asText())
                .isEqualTo("string");
    }

    @Test
    void theConsoleHasAStrictPolicyAndServesOnlyItsOwnFiles() {
        assertThat(cluster.get(0, "/console/")
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        for (String name : List.of("missing.js", "../openapi/schemas.json", "%2e%2e/console/main.js")) {
            assertThat(cluster.get(0, "/console/" + name).statusCode()).as(name).isEqualTo(404);
        }
    }

    private static JsonNode trace(String parent) {
        return cluster.succeed(
                        0, WALK, TWO_HOPS, "Authorization", tracer, "Stillframe-Trace", "true", "traceparent", parent)
                .body()
                .get("trace");
    }
}
