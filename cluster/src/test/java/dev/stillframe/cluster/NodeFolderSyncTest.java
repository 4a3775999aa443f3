package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderSyncTest {
    @Test
    void itCoversTheKeysTheIdentityAndTheWayToAVolume(@TempDir Path dir) throws IOException {
        NodeFolder node =
                ClusterPlan.loopback(1, 1, 7000).create(dir.resolve("shop")).node(0);
        Path volume = Files.createDirectory(dir.toRealPath().resolve("volume"));
        Files.createSymbolicLink(node.data(), Files.move(node.data(), volume.resolve("data")));

        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            node.sync();
            recording.dump(dir.resolve("syncs"));
        }

        List<Path> synced = RecordingFile.readAllEvents(dir.resolve("syncs")).stream()
                .map(event -> Path.of(String.valueOf(event.getString("path"))))
                .toList();
        assertThat(synced)
                .contains(node.clusterFile(), node.path().resolve(NodeFolder.SIGNING_KEY), node.data(), volume, dir)
                .anyMatch(path -> path.startsWith(node.data())
                        && Identity.isMark(path.getFileName().toString()));
    }
}
