package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backup.Restoration;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredPortsTest {
    @ParameterizedTest
    @CsvSource({"3, 2, 2", "3, 2, 4", "0, 0, 2", "0, 1, 8"})
    void aGroupThatWasRemovedChangesNoNodesPorts(int sharedNodes, int removed, int readers, @TempDir Path dir) {
        ClusterPlan asked =
                ClusterPlan.loopback(2, 3, 7000).withSharedNodes(sharedNodes).withReaders(readers);
        ClusterPlan restored = asked.withTopology(Restoration.topologyOf(3, 3, 3, group -> group != removed));

        assertThat(restored.create(dir.resolve("restored")).config().processes())
                .usingRecursiveFieldByFieldElementComparatorOnFields("httpPort", "linkPort")
                .containsExactlyElementsOf(
                        asked.create(dir.resolve("new")).config().processes());
    }
}
