package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client takes a refusal that its settle request gets in the same words to hold for every try. */
class KeylessSettlingTest {
    @Test
    void aClusterThatHasComeToNeedKeysDoesNotSpeakForEarlierTries(@TempDir Path dir)
            throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), dir)) {
            Cli.run("key", "add", "web", "--test-issuer", "--cluster", dir).output();
            TestCluster.Result update = withoutKey(cluster, "update");
            TestCluster.Result settle = withoutKey(cluster, "settle");

            assertThat(settle.code()).isEqualTo(update.code()).isEqualTo("unauthorized");
            assertThat(settle.body().at("/error/message"))
                    .isNotEqualTo(update.body().at("/error/message"));
        }
    }

    private static TestCluster.Result withoutKey(TestCluster cluster, String kind)
            throws IOException, InterruptedException {
        ClusterConfig config = cluster.folder().config();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(config.url(config.member(0)) + "/v1/" + kind + "/cell-0/append"))
                .headers("Idempotency-Key", "k", "Stillframe-Call", "c")
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return TestCluster.Result.of(http.send(request, HttpResponse.BodyHandlers.ofByteArray()));
        }
    }
}
