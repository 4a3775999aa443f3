package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;

import dev.stillframe.cluster.Bootstrap;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Watch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes up the past of a group of three that grew from one replica, as releases up to 0.3.0 allowed. */
final class GrownCluster {
    private GrownCluster() {}

    /** Returns a folder with the keys of the group's first replica, and the file and the data that it had alone. */
    static ClusterFolder firstHostAlone(ClusterFolder grown, Path dir) throws IOException {
        ReplaceTest.copy(grown.path(), dir);
        Starts.edit(
                dir.resolve(ClusterFile.NAME),
                text -> text.substring(0, text.indexOf("[[nodes]]\nid = \"g0-r1\""))
                        .replace("replicas = 3", "replicas = 1")
                        .replace("voting = 3", "voting = 1"));
        ClusterFolder alone = ClusterFolder.open(dir);
        Files.move(alone.node(0).data(), dir.resolve("unused"));
        try (var host = new LocalCluster(alone, TestCluster.OPTIONS)) {
            host.start(0);
            eventually("it answers", () -> !host.admin().status(0).isDown());
            Bootstrap.run(alone, new Watch(TestCluster.PATIENCE, _ -> {}));
            host.awaitReady(TestCluster.PATIENCE);
        }
        return alone;
    }
}
