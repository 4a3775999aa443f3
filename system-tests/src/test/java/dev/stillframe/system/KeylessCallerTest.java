package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A loopback cluster serves callers that send no key at all, unlike the other tests' clients, which send one. */
class KeylessCallerTest {
    @Test
    void itGetsAnswersButNotTheRowsBehindThem(@TempDir Path dir) throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), dir.resolve("cluster"));
                HttpClient http = HttpClient.newHttpClient()) {
            cluster.succeed(0, "read/cell-0/walk", "{}");
            ClusterConfig config = cluster.folder().config();
            HttpRequest.Builder read = HttpRequest.newBuilder(
                            config.url(config.member(0)).resolve("/v1/read/cell-0/walk"))
                    .header("Stillframe-Deadline-Ms", "5000")
                    .POST(HttpRequest.BodyPublishers.ofString("{}"));

            assertThat(http.send(read.build(), HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("\"result\"");
            for (String header : List.of("Stillframe-Proof", "Stillframe-Trace")) {
                HttpRequest asking = read.copy().header(header, "true").build();

                assertThat(http.send(asking, HttpResponse.BodyHandlers.ofString())
                                .body())
                        .contains("\"unauthorized\"", "'anonymous' has no right");
            }
        }
    }
}
