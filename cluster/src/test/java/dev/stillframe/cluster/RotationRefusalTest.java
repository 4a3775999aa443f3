package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationRefusalTest {
    @Test
    void nothingIsRotatedWhileANodeMayGoBackToTheReleaseBefore(@TempDir Path dir) {
        ClusterFileText.edit(
                ClusterPlan.loopback(1, 1, 7000).create(dir), text -> text.replace("version = 3", "version = 2"));
        ClusterFolder folder = ClusterFolder.open(dir);

        assertThatThrownBy(() -> ClientKeys.rotate(folder, "client", _ -> {}))
                .hasMessageContaining("stillframe upgrade");
        assertThatThrownBy(() -> new Rotation(folder, new Watch(Duration.ZERO, _ -> {})))
                .hasMessageContaining("stillframe upgrade");
    }
}
