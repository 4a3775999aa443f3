package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client takes a refusal that its settle request gets in the same words to hold for every try. */
class KeylessSettlingTest {
    @Test
    void aClusterThatHasComeToNeedKeysDoesNotSpeakForEarlierTries(@TempDir Path dir) {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), dir)) {
            Cli.run("key", "add", "web", "--test-issuer", "--cluster", dir).output();
            TestCluster.Result update = withoutKey(cluster, "update");
            TestCluster.Result settle = withoutKey(cluster, "settle");

            assertThat(settle.code()).isEqualTo(update.code()).isEqualTo("unauthorized");
            assertThat(settle.body().at("/error/message"))
                    .isNotEqualTo(update.body().at("/error/message"));
        }
    }

    private static TestCluster.Result withoutKey(TestCluster cluster, String kind) {
        return cluster.callWithoutKey(0, kind + "/cell-0/append", "{}", "Idempotency-Key", "k", "Stillframe-Call", "c");
    }
}
