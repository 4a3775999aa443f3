package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenamedHostTest {
    @Test
    void aMovedNodeGetsNoLimitThatNoNodeHas(@TempDir Path dir) throws IOException {
        Path folder = dir.resolve("cluster");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3).withTls(), folder)) {
            cluster.nodes.kill(2);
            String moved = Cli.run("config", "--cluster", folder)
                    .output()
                    .replaceFirst("(?s)(id = \"g0-r2\".*?)127\\.0\\.0\\.1", "$1localhost");
            Cli.run("apply", Files.writeString(dir.resolve("edited.toml"), moved), "--cluster", folder)
                    .output();
            Path file = folder.resolve(ClusterFile.NAME);
            String right = Files.readString(file);
            Object[] rename = {"rotate", "certificates", "--renamed", "--cluster", folder};

            Files.writeString(file, right.replaceFirst("value_bytes = [0-9]+", "value_bytes = 1000"));
            assertThat(Cli.run(rename).complaint()).contains("nothing was changed", "value_bytes = 1000");

            Files.writeString(file, right);
            assertThat(Cli.run(rename).output()).contains("New certificates for g0-r2");
        }
    }

    @Test
    void aNodeStartsUnderAnEditedHostOnceItsCertificateNamesThat(@TempDir Path dir) throws IOException {
        Path folder = ClusterPlan.loopback(1, 3, FreePorts.find(6))
                .withTls()
                .create(dir.resolve("cluster"))
                .path();
        // That nodes once ran from this folder does not show that it has the latest keys.
        TestCluster.start(ClusterFolder.open(folder)).close();
        Path file = folder.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file).replaceFirst("127\\.0\\.0\\.1", "localhost"));

        Process node = Cli.start("node", folder.resolve("g0-r0"));
        try {
            TestCluster.eventually("it refuses to start", () -> !node.isAlive());
            assertThat(node.getErrorStream())
                    .asString(UTF_8)
                    .contains("does not name its host, localhost", "--renamed");
        } finally {
            node.destroyForcibly();
        }

        assertThat(Cli.run("rotate", "certificates", "--renamed", "--cluster", folder)
                        .complaint())
                .contains("--latest-keys");
        Object[] rename = {"rotate", "certificates", "--renamed", "--latest-keys", "--cluster", folder};
        assertThat(Cli.run(rename).output()).startsWith("New certificates for g0-r0. ");
        assertThat(Cli.run(rename).output()).startsWith("Every certificate");
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(folder))) {
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");
        }
    }
}
