package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node obeys all that a request asks for, or refuses the request. */
class StrictRequestsTest {
    private static final String PUT = "{\"key\": \"a\", \"value\": \"1\"}";
    private static final String ROWS = "/v1/tables/cell/values/rows";

    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = TestCluster.start(TestCluster.plan(1, 1), dir);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            GET  | /v1/health?verbose=1                       |    |                               | no parameter 'verbose'
            GET  | /metrics?name=up                           |    |                               | no parameter 'name'
            GET  | /replicas/g0-r0/v1/nodes?readers           |    |                               | no parameter 'readers'
            GET  | /v1/nodes                                  |    | Stillframe-Token: t           | header Stillframe-Token
            GET  | /v1/admin/status                           | [] |                               | takes no body
            GET  | /v1/admin/log?form=3                       |    |                               | It takes from
            GET  | /v1/admin/log?from=1&from=2                |    |                               | from must be given once
            POST | /v1/admin/deploy?keep-callers=1            | x  |                               | keep_callers
            POST | /v1/admin/deploy?keep_callers=true         | x  |                               | whole number
            POST | /v1/admin/deploy?keep_callers=1&keep_callers=0 | x |                            | given once
            POST | /v1/admin/move?group=0                     | cell-0 |                           | needs the parameter to
            POST | /v1/admin/stop                             |    |                               | needs the parameter group
            POST | /v1/admin/stop?group=0                     | {"dry_run": true} |                | takes no body
            POST | /v1/admin/force-election                   | g1-r0 |                            | takes no body
            POST | /v1/admin/drop                             | x  | Idempotency-Key: k            | header Idempotency-Key
            POST | /v1/admin/faults                           | {"drop": ["a"], "drop": []} |      | given twice
            POST | /v1/admin/faults                           | {} {"drop": []} |                  | nothing after
            GET  | /v1/tables/cell/values/rows?key=2&limit=1  |    |                               | It takes token, page
            GET  | /v1/tables/cell/values/changes?page=AQ     |    |                               | no parameter 'page'
            GET  | /v1/tables/cell/values/changes             |    | Stillframe-Token: t           | as ?token=
            GET  | /v1/tables/cell/values/rows                |    | Stillframe-Proof: true        | header Stillframe-Proof
            GET  | /v1/tables/cell/values/rows                |    | Stillframe-Deadline-Ms: soon  | whole number
            POST | /v1/read/cell-0/walk?consistency=fresh     | {} |                               | no parameter 'consistency'
            POST | /v1/read/cell-0/walk                       | {} | Stillframe-Consistancy: fresh | header Stillframe-Consistancy
            POST | /v1/read/cell-0/walk                       | {} | stillframe-deadline: 5        | header stillframe-deadline
            POST | /v1/read/cell-0/walk                       | {} | Idempotency-Key: k            | header Idempotency-Key
            POST | /v1/read/cell-0/walk                       | {} | Stillframe-Call: c            | header Stillframe-Call
            POST | /v1/update/cell-0/id                       | {} | Stillframe-Proof: true        | for reads only
            POST | /v1/update/cell-0/id                       | {} | Stillframe-Consistency: replicated | for reads only
            POST | /v1/settle/cell-0/id?wait=1                | {} |                               | no parameter 'wait'
            POST | /v1/watch/cell-0/walk?every=5              | {} |                               | no parameter 'every'
            POST | /v1/watch/cell-0/walk                      | {} | Idempotency-Key: k            | header Idempotency-Key
            POST | /v1/watch | {"watches": [{"service": "a", "service": "b", "method": "c"}]} |    | the body must be
            """)
    void whatItWouldNotObeyIsRefused(String method, String path, String body, String header, String complaint) {
        HttpRequest.Builder request = cluster.admin()
                .request(0, path)
                .method(method, HttpRequest.BodyPublishers.ofString(body == null ? "" : body));
        if (header != null) {
            request.header(header.substring(0, header.indexOf(':')), header.substring(header.indexOf(' ') + 1));
        }
        // The second time, the lane may know the head.
        for (int time = 0; time < 2; time++) {
            var refusal = TestCluster.Result.of(cluster.admin().send(0, request, TestCluster.PATIENCE));
            assertThat(refusal.code()).isEqualTo("bad_request");
            assertThat(refusal.message()).contains(complaint);
        }
    }

    @Test
    void whatHoldsAnywayAndOtherSoftwaresHeadersAreTaken() {
        String[] headers = {"Stillframe-Consistency", "fresh", "Stillframe-Trace", "false", "X-Request-Id", "7"};
        assertThat(cluster.call(0, "update/cell-0/put?", PUT, headers).code()).isEqualTo("ok");
    }

    @Test
    void noCacheMayKeepAnUpdateOrAFreshRead() {
        for (var reply :
                List.of(cluster.post(0, "update/cell-0/put", PUT), cluster.post(0, "read/cell-0/walk?fresh=1", "{}"))) {
            assertThat(reply.headers().allValues("cache-control")).containsExactly("no-store");
        }
    }

    @Test
    void aReplyRepeatsItsCallsConsistencyTokenAndKey() {
        var put = cluster.post(0, "update/cell-0/put", PUT, "Idempotency-Key", "a, b");
        assertThat(put.headers().allValues("stillframe-obeyed")).containsExactly("fresh,,a, b");

        String token = new String(put.body(), UTF_8).replaceAll("(?s).*\"token\":\"([^\"]+)\".*", "$1");
        var read = cluster.post(0, "read/cell-0/walk", "{}", "Stillframe-Token", token);
        assertThat(read.headers().allValues("stillframe-obeyed"))
                .containsExactly("frame," + token.substring(token.length() - 8) + ",");
    }

    @Test
    void aTableIsNotCachedAndKeepsToADeadline() {
        String key = "Bearer " + cluster.folder().adminKey();
        var page = cluster.get(0, ROWS, "Authorization", key, "Stillframe-Deadline-Ms", "4500");
        assertThat(page.statusCode()).isEqualTo(200);
        assertThat(page.headers().allValues("cache-control")).containsExactly("no-store");
        assertThat(page.headers().firstValue("date").orElseThrow()).endsWith(" GMT");

        cluster.succeed(0, "update/cell-0/put", "{\"key\": \"wide\", \"value\": \"" + "x".repeat(900_000) + "\"}");
        eventually(
                "a page takes over a millisecond",
                () -> TestCluster.Result.of(cluster.get(0, ROWS, "Authorization", key, "Stillframe-Deadline-Ms", "1"))
                        .code()
                        .equals("deadline"));
    }

    @Test
    void itKeepsToTheStandards() {
        var wrongMethod = cluster.admin()
                .send(0, cluster.admin().request(0, "/v1/settle/cell-0/put").DELETE(), TestCluster.PATIENCE);
        assertThat(wrongMethod.headers().allValues("allow")).containsExactly("GET, POST");

        String trace = "00-0123456789abcdef0123456789abcdef-";
        var watch = cluster.post(0, "watch/cell-0/missing", "{}", "traceparent", trace + "0123456789abcdef-03");
        assertThat(watch.headers().firstValue("traceparent").orElseThrow())
                .startsWith(trace)
                .endsWith("-03");
    }

    @Test
    void theCallCommandRefusesOptionsOfTheOtherKind() {
        Path folder = cluster.folder().path();
        for (String option : List.of("--proof", "--consistency=replicated")) {
            assertThat(Cli.run("call", "update", "cell-0", "put", PUT, option, "--cluster", folder)
                            .complaint())
                    .contains("for reads only");
        }
        assertThat(Cli.run("call", "read", "cell-0", "walk", "--idempotency-key", "k", "--cluster", folder)
                        .complaint())
                .contains("for updates only");
    }
}
