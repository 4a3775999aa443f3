package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForcedSuccessorTest {
    private static final String PUT = "{\"key\": \"a\", \"value\": \"1\"}";

    @Test
    void noElectionIsForcedBeforeAMajorityAnswers(@TempDir Path dir) {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir)) {
            cluster.succeed(0, "update/cell-0/put", PUT);
            cluster.nodes.kill(1);
            cluster.nodes.kill(2);
            assertThat(Cli.run("force-election", "g0-r0", "--cluster", dir).complaint())
                    .contains("a majority of g0 must be up");
        }
    }

    @Test
    void itCountsTowardAForcedElectionOnlyOnTheOperatorsWord(@TempDir Path dir, @TempDir Path old) throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir)) {
            cluster.succeed(0, "update/cell-0/put", PUT);
        }
        for (String file : List.of("cluster.toml", "admin.key")) {
            Files.copy(dir.resolve(file), old.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Cli.run(
                        "replace",
                        "g0-r1",
                        "--host",
                        "127.0.0.1",
                        "--force",
                        "--latest-data",
                        "--latest-keys",
                        "--cluster",
                        dir)
                .output();

        try (TestCluster cluster = TestCluster.of(ClusterFolder.open(dir))) {
            cluster.nodes.start(0);
            assertThat(Cli.run("force-election", "g0-r0", "--cluster", dir).complaint())
                    .contains("the old machine of g0-r1");
            cluster.nodes.start(1);
            eventually(
                    "both answer",
                    () -> cluster.admin().status().stream()
                                    .filter(node -> !node.isDown())
                                    .count()
                            == 2);

            assertThat(Cli.run("force-election", "g0-r0", "--cluster", dir).complaint())
                    .contains("the old machine of g0-r1");
            assertThat(Cli.run("force-election", "g0-r0", "--cluster", old).complaint())
                    .contains("cluster.key");
            Files.copy(
                    dir.resolve("g0-r0/cluster.key"),
                    Files.createDirectory(old.resolve("g0-r0")).resolve("cluster.key"));
            assertThat(Cli.run("force-election", "g0-r0", "--cluster", old).complaint())
                    .contains("the old machine of g0-r1");
            Cli.run("force-election", "g0-r0", "--old-machines-gone", "--cluster", dir)
                    .output();
            cluster.succeed(0, "update/cell-0/put", PUT);
        }
    }
}
