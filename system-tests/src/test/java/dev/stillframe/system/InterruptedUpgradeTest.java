package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An `upgrade` that has written the cluster file, and told no node. */
class InterruptedUpgradeTest {
    @TempDir
    Path dir;

    @Test
    void itIsFinishedOnceEveryNodeAnswersAgain() throws IOException {
        try (var nodes = startInterrupted()) {
            nodes.kill(2);
            assertThat(Cli.run("upgrade", "--wait-s", 5, "--cluster", dir).complaint())
                    .contains("every node must answer", "g0-r2");
            assertThat(nodes.admin().status(0).epoch()).isZero();

            nodes.start(2);
            eventually("it is ready", () -> nodes.admin().status(2).isReady());
            Cli.run("upgrade", "--cluster", dir).output();

            assertThat(nodes.admin().status()).allMatch(node -> node.epoch() == 1);
            assertThat(ClusterFolder.open(dir).config().changes().unfinished()).isEmpty();
        }
    }

    /** Any node may have gone back to the release before, which only the command checks. */
    @Test
    void aRestartDoesNotFinishIt() throws IOException {
        try (var nodes = startInterrupted()) {
            nodes.kill(2);
            nodes.start(2);
            eventually("it is ready", () -> nodes.admin().status(2).isReady());
            assertThat(nodes.admin().status()).allMatch(node -> node.epoch() == 0);

            Cli.run("upgrade", "--cluster", dir).output();
            assertThat(nodes.admin().status()).allMatch(node -> node.epoch() == 1);
        }
    }

    /** It cannot know the release of a node that is down. */
    @Test
    void norDoesAReplacement() throws IOException {
        try (var nodes = startInterrupted()) {
            nodes.kill(2);
            Cli.run("replace", "g0-r2", "--host", "127.0.0.1", "--cluster", dir).output();
            assertThat(nodes.admin().status(0).epoch()).isZero();

            nodes.start(2);
            eventually("it is ready", () -> nodes.admin().status(2).isReady());
            Cli.run("upgrade", "--cluster", dir).output();
            assertThat(nodes.admin().status()).allMatch(node -> node.epoch() == 1);
        }
    }

    private LocalCluster startInterrupted() throws IOException {
        var old = new Topology(0, Version.FIRST, 1, 3, 3, new Topology(1, 3).seats());
        var plan = new ClusterPlan(old, FreePorts.find(6), List.of("127.0.0.1"), false, Limits.DEFAULTS);
        var nodes = LocalCluster.start(plan.create(dir), TestCluster.OPTIONS);
        editFile("epoch = 0\nversion = 2", "epoch = 1\nunfinished = \"upgrade\"\nversion = 3");
        return nodes;
    }

    private void editFile(String before, String after) throws IOException {
        Path file = dir.resolve(ClusterFile.NAME);
        assertThat(file).content().contains(before);
        Files.writeString(file, Files.readString(file).replace(before, after));
    }
}
