package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterFileTest {
    @Test
    void aNewClustersNodeBeginsAtItsVersion(@TempDir Path dir) throws IOException {
        NodeFolder node = ClusterPlan.loopback(1, 3, 7000).create(dir).node(0);

        try (DataFolder data = DataFolder.lock(node.data())) {
            assertThat(new RosterFile(node, data).load().changes().version()).isEqualTo(Version.NEWEST);
        }
    }

    /** The file may have been edited, and the node's links would spread its number to nodes that must exit on it. */
    @Test
    void anEmptyDiskDoesNotTakeTheVersionFromItsFile(@TempDir Path dir) throws IOException {
        NodeFolder node = ClusterPlan.loopback(1, 3, 7000).create(dir).node(0);
        ClusterFolder.delete(node.data());

        try (DataFolder data = DataFolder.lock(node.data())) {
            Identity.adopt(node, data, false);
            assertThat(new RosterFile(node, data).load().changes().version()).isEqualTo(Version.OLDEST);
        }
    }
}
