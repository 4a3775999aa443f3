package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that adds nodes or groups does what it was asked, or says that it has not. */
class AdditionsTest {
    @TempDir
    Path dir;

    private TestCluster start() {
        return TestCluster.start(ClusterPlan.loopback(1, 1, FreePorts.find(12)), dir.resolve("cluster"));
    }

    @Test
    void anAdditionThatWouldRestartEveryNodeIsRefused() {
        try (TestCluster cluster = start()) {
            assertThat(Cli.run(
                                    "group",
                                    "add",
                                    "--count",
                                    64,
                                    "--wait-s",
                                    1,
                                    "--cluster",
                                    cluster.folder().path())
                            .complaint())
                    .contains("nothing was changed", "g0-r0 can take only 64 without a restart");
        }
    }

    @Test
    void anInterruptedAdditionStandsInOnlyForAnEqualOne() {
        try (TestCluster cluster = start()) {
            Path folder = cluster.folder().path();
            assertThat(Cli.run("spare", "add", "--wait-s", 1, "--cluster", folder)
                            .complaint())
                    .contains("gave up waiting");
            assertThat(Cli.run("spare", "add", "--count", 2, "--wait-s", 1, "--cluster", folder)
                            .complaint())
                    .contains("`stillframe spare add` has not finished");
            eventually("the spare has its folder", () -> !cluster.nodes.follow().isEmpty());
            eventually(
                    "the cluster has finished by itself",
                    () -> !Cli.run("status", "--cluster", folder).output().contains("has not finished"));

            var adding = CompletableFuture.supplyAsync(
                    () -> Cli.run("spare", "add", "--hosts", "127.0.0.2", "--cluster", folder));
            eventually(
                    "another has its folder",
                    () -> adding.isDone() || !cluster.nodes.follow().isEmpty());

            assertThat(adding.join().output()).contains("Added the spare node-1");
            assertThat(ClusterFolder.open(folder).config().topology().spares()).hasSize(2);
        }
    }
}
