package dev.stillframe.system;

import static dev.stillframe.system.GrowthTest.urls;
import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Groups are added and removed by commands that wait for nodes, are undone, or race with another operator's. */
class GroupChangesTest {
    @TempDir
    Path dir;

    @Test
    void aGroupGetsWhatWasDeployedWhileItsNodesHadYetToStart() throws IOException {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Cli.run("group", "add", "--wait-s", 0, "--cluster", folder).complaint();
            cluster.admin().deploy(Tally.FIRST.jarIn(dir), 1);
            cluster.nodes.follow();

            assertThat(Cli.run("group", "add", "--cluster", folder).output()).contains("Added g1-r0.");

            try (var counting = new Counting(urls(folder).subList(1, 2), "a")) {
                counting.awaitProgress();
            }
        }
    }

    @Test
    void aGroupWhoseNodesNeverStartIsUndoneAndNobodyWaitsForIt() {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir)) {
            assertThat(Cli.run("group", "add", "--wait-s", 1, "--cluster", dir).complaint())
                    .contains("new nodes to start: g1-r0");
            assertThat(cluster.admin().status(0).epoch()).isZero();

            Cli.run("group", "remove", "g1", "--cluster", dir).output();

            assertThat(Cli.run("group", "remove", "g0", "--cluster", dir).complaint())
                    .contains("the only group");
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");
            try (var admin = new AdminClient(ClusterFolder.open(dir))) {
                assertThat(admin.status())
                        .singleElement()
                        .extracting(NodeStatus::epoch, NodeStatus::warnings)
                        .containsExactly(2L, List.of());
            }
        }
    }

    @Test
    void ofTwoOperatorsWhoRemoveDifferentGroupsOneIsRefusedAndEndsNothingThoughTheFirstNodeIsDown() throws IOException {
        try (TestCluster cluster =
                TestCluster.start(TestCluster.plan(1, 3).withFirstPort(FreePorts.find(18)), dir.resolve("g1"))) {
            Path first = cluster.folder().path();
            var adding = CompletableFuture.supplyAsync(() -> Cli.run("group", "add", "--count", 2, "--cluster", first));
            eventually("the new nodes start", () -> !cluster.nodes.follow().isEmpty());
            adding.join().output();
            Path second = Files.createDirectory(dir.resolve("g2"));
            for (String file : List.of("cluster.toml", "admin.key")) {
                Files.copy(first.resolve(file), second.resolve(file));
            }
            cluster.nodes.kill(0);

            // Each waits for the silent node before it agrees on anything, so they overlap.
            var one = CompletableFuture.supplyAsync(() -> Cli.run("group", "remove", "g1", "--cluster", first));
            Cli other = Cli.run("group", "remove", "g2", "--cluster", second);

            boolean firstWon = one.join().status() == 0;
            (firstWon ? one.join() : other).output();
            assertThat((firstWon ? other : one.join()).complaint())
                    .containsAnyOf("has taken its place", "has not finished", "changed meanwhile");
            int kept = firstWon ? 2 : 1;
            eventually("the removed nodes exit", () -> !cluster.nodes.isRunning(firstWon ? 3 : 6));
            assertThat(List.of(0, 1, 2)).allMatch(replica -> cluster.nodes.isRunning(3 * kept + replica));
            assertThat(Cli.run("move", "cell-0", "g" + kept, "--cluster", firstWon ? first : second)
                            .output())
                    .contains("g" + kept);
        }
    }

    @Test
    void aChangeThatWasAgreedKeepsOutOthersAndCanBeUndoneFromAnotherCopy() throws IOException {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Path lost = ReplaceTest.copy(folder, dir.resolve("lost"));
            String before = Files.readString(lost.resolve("cluster.toml"));
            Cli.run("group", "add", "--wait-s", 0, "--cluster", lost).complaint();

            // As if it had been killed between the agreement and the file.
            Files.writeString(lost.resolve("cluster.toml"), before);
            assertThat(Cli.run("group", "add", "--wait-s", 0, "--cluster", lost).complaint())
                    .contains("new nodes to start: g1-r0");

            assertThat(Cli.run("reader", "add", "--cluster", folder).complaint())
                    .contains("`stillframe group add` has not finished");
            assertThat(folder.resolve("reader-0")).doesNotExist();

            assertThat(Cli.run("group", "add", "--wait-s", 0, "--cluster", folder)
                            .complaint())
                    .contains("undo it from here");
            Cli.run("group", "remove", "g1", "--cluster", folder).output();
            assertThat(cluster.admin().status(0).epoch()).isEqualTo(2);
        }
    }
}
