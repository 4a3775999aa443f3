package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Limits that would not be obeyed are refused, but an earlier release's file opens, and its upgrade mends it. */
class KeyLifeTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({"1, 5000, 305000", "10000, 5000, 305000", "400000, 5000, 400000", "600000, 900000, 1200000"})
    void aKeyOutlastsAClientsLongestCallAndItsLastAttempt(long asked, long deadline, long kept) throws IOException {
        String text = newFile()
                .replaceFirst("(?m)^idempotency_ms = \\d+", "idempotency_ms = " + asked)
                .replaceFirst("(?m)^max_deadline_ms = \\d+", "max_deadline_ms = " + deadline);

        assertThat(upgraded(text).limits().get(Limit.IDEMPOTENCY_MS)).isEqualTo(kept);
        if (asked < kept) {
            assertThatThrownBy(() -> ClusterFile.parse(text))
                    .hasMessageContaining("idempotency_ms must be at least " + kept);
        }
    }

    @Test
    void aRetiredLimitIsTakenOnlyFromAnEarlierRelease() throws IOException {
        String text = newFile()
                .replace("[limits]\n", "[limits]\nmesh_groups = 16\n")
                .replaceFirst("(?m)^max_deadline_ms = \\d+", "max_deadline_ms = 7000");

        assertThat(upgraded(text).limits().get(Limit.MAX_DEADLINE_MS)).isEqualTo(7000);
        assertThatThrownBy(() -> ClusterFile.parse(text)).hasMessageContaining("mesh_groups no longer has any effect");
    }

    private String newFile() throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        return Files.readString(dir.resolve(ClusterFile.NAME));
    }

    private ClusterConfig upgraded(String text) throws IOException {
        Files.writeString(dir.resolve(ClusterFile.NAME), text.replace("version = " + Version.NEWEST, "version = 5"));
        ClusterFolder old = ClusterFolder.open(dir);
        ClusterFileText.upgrade(old, old.config());
        ClusterFolder now = ClusterFolder.open(dir);
        assertThat(now.recordedVersion()).isEqualTo(Version.OLDEST);
        assertThat(ClusterFileText.of(now.config().limits()))
                .isEqualTo(ClusterFileText.of(old.config().limits()));
        return now.config();
    }
}
