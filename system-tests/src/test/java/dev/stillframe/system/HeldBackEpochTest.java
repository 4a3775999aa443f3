package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts and replacements beside the file of a command that has not finished. */
class HeldBackEpochTest {
    @TempDir
    Path dir;

    @Test
    void aSoleReplicasOldDiskWaitsForThePeersThatItsFileNames() throws IOException {
        ClusterFolder growing = TestCluster.plan(1, 3).create(dir.resolve("cluster"));
        ClusterFolder alone = GrownCluster.firstHostAlone(growing, dir.resolve("alone"));
        Files.move(growing.node(0).data(), dir.resolve("lost"));
        Files.move(alone.node(0).data(), growing.node(0).data());
        Starts.edit(
                growing.path().resolve(ClusterFile.NAME),
                text -> text.replace("voting = 3", "voting = 1").replace("epoch = 0", """
                        epoch = 1
                        unfinished = "replicas 3"
                        unfinished_from = {epoch = 0, replicas = 1, voting = 1, seats = ["PLAIN"]}\
                        """));
        try (var nodes = new LocalCluster(ClusterFolder.open(growing.path()), TestCluster.OPTIONS)) {
            nodes.start(0);
            eventually("it answers", () -> !nodes.admin().status(0).isDown());

            assertThat(nodes.admin().status(0).epoch()).isOne();
            eventually(
                    "it waits for them",
                    () -> nodes.admin().status(0).json().toString().contains("no answer from g0-r1"));
        }
    }

    @Test
    void anEmptyDiskAdmitsNoGroupThatHasNotStarted() throws IOException {
        var plan = TestCluster.plan(1, 3).withFirstPort(FreePorts.find(12));
        try (var nodes = LocalCluster.start(plan.create(dir.resolve("cluster")), TestCluster.OPTIONS)) {
            runUntilItWaitsForNewNodes(nodes, "group", "add");

            nodes.kill(1);
            Files.move(nodes.folder().node(1).data(), dir.resolve("lost"));
            nodes.start(1);
            eventually("it answers", () -> !nodes.admin().status(1).isDown());
            assertThat(nodes.admin().status(1).epoch()).isZero();
            eventually("it is ready", () -> nodes.admin().status(1).isReady());
            assertThat(nodes.admin().status()).allMatch(node -> node.epoch() == 0);

            nodes.follow();
            Cli.run("group", "add", "--cluster", nodes.folder().path()).output();
            assertThat(nodes.admin().status(1).epoch()).isOne();
        }
    }

    @Test
    void neitherAReplacementNorItsSuccessorTakesAVoteAway() {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir)) {
            cluster.nodes.kill(1);
            assertThat(Cli.run("replicas", 2, "--wait-s", 1, "--cluster", dir).complaint())
                    .contains("the replicas that will vote to be ready: g0-r1");

            Cli.run("replace", "g0-r1", "--host", "127.0.0.1", "--cluster", dir).output();
            assertThat(cluster.admin().status(0).epoch()).isZero();
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");

            cluster.nodes.start(1);
            eventually(
                    "the cluster has shrunk by itself",
                    () -> cluster.admin().status(0).epoch() == 2);

            Cli.run("replicas", 2, "--cluster", dir).output();
            assertThat(cluster.admin().status(0).epoch()).isEqualTo(2);
        }
    }

    private static void runUntilItWaitsForNewNodes(LocalCluster nodes, String command, String argument) {
        eventually(
                "the change is agreed on",
                () -> Cli.run(
                                command,
                                argument,
                                "--wait-s",
                                1,
                                "--cluster",
                                nodes.folder().path())
                        .complaint()
                        .contains("new: "));
    }
}
