package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers, groups and replicas come and go while a client counts, and commands and nodes are killed on the way. */
class GrowthTest {
    private static final String WALK = "{\"keys\": [\"a\"]}";

    @TempDir
    Path dir;

    @Test
    void devStartsAndStopsTheNodesOfNewReadersAndGroups() throws IOException {
        int port = FreePorts.find(12);
        Path folder = dir.resolve("cluster");
        Process dev =
                Cli.start("dev", "--groups", 2, "--replicas", 1, "--heap-mb", 192, "--dir", folder, "--port", port);
        try {
            assertThat(new BufferedReader(new InputStreamReader(dev.getInputStream(), UTF_8)).readLine())
                    .startsWith("ready");
            Cli.run("deploy", Tally.FIRST.jarIn(dir), "--cluster", folder).output();
            try (var counting = new Counting(urls(folder), "a")) {
                assertThat(Cli.run("reader", "add", "--cluster", folder).output())
                        .contains("Added reader-0");
                assertThat(Cli.run("group", "add", "--count", 2, "--cluster", folder)
                                .output())
                        .contains("Added g2-r0, g3-r0");
                try (var throughNewNodes = new Counting(urls(folder).subList(2, 5), "b")) {
                    throughNewNodes.awaitProgress();
                }
                assertThat(Cli.run("status", "--cluster", folder).output())
                        .contains("g3: healthy", "readers: 1 of 1 ready");

                Cli.run("group", "remove", "g2", "--cluster", folder).output();
                Cli.run("reader", "remove", "--cluster", folder).output();
                eventually("the removed nodes exit", () -> dev.descendants().count() == 3);
                Cli.run("deploy", Tally.WITH_A_NEW_FIELD.jarIn(dir), "--cluster", folder)
                        .output();
                assertThat(Cli.run("reader", "add", "--cluster", folder).output())
                        .contains("Added reader-0");
                counting.awaitProgress();
            }
            assertThat(Cli.run("status", "--cluster", folder).output())
                    .contains("g3: healthy")
                    .doesNotContain("g2", "does not hear");
            assertThat(Cli.run("node", folder.resolve("g2-r0")).status()).isEqualTo(78);
            assertThat(Cli.run("backup", dir.resolve("backup"), "--cluster", folder)
                            .output())
                    .contains("Saved 3 groups");
            Cli.run("messages", "list", "--cluster", folder).output();
            Cli.run("messages", "retry", "--all", "--cluster", folder).output();
            try (var admin = new AdminClient(ClusterFolder.open(folder))) {
                byte[] metrics = admin.send(0, admin.request(0, "/metrics"), TestCluster.PATIENCE)
                        .body();
                assertThat(new String(metrics, UTF_8)).containsPattern("(?m)^stillframe_groups\\S* 3(\\.0)?$");
            }
        } finally {
            dev.destroy();
            dev.onExit().join();
        }
        Path restored = dir.resolve("restored");
        Cli.run("restore", dir.resolve("backup"), "--dir", restored, "--groups", 3, "--port", port)
                .output();
        try (var _ = LocalCluster.start(ClusterFolder.open(restored), TestCluster.OPTIONS)) {
            assertThat(ClusterFolder.open(restored).config().members())
                    .extracting(Member::id)
                    .containsExactly("g0-r0", "g1-r0", "g3-r0");
            assertThat(Cli.run("call", "read", "front", "get", "\"b\"", "--cluster", restored)
                            .output())
                    .contains("\"total\"");
        }
    }

    @Test
    void groupsChangeSizeThoughTheCommandAndANodeAreKilledAndOldProofsStillHold() throws IOException {
        var plan = TestCluster.plan(1, 3).withFirstPort(FreePorts.find(16));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Path stale = ReplaceTest.copy(folder, dir.resolve("stale"));
            cluster.admin().deploy(Tally.FIRST.jarIn(dir), 1);
            Path ofThree = proof(cluster, "three.json");
            try (var counting = new Counting(urls(folder), "a")) {
                Process killed = Cli.start("replicas", 5, "--cluster", folder);
                eventually(
                        "the command has begun", () -> config(folder).topology().epoch() == 1);
                assertThat(Cli.run("replicas", 5, "--cluster", folder).complaint())
                        .contains("another command");
                killed.destroyForcibly().onExit().join();
                assertThat(Cli.run("status", "--cluster", folder).output())
                        .contains("`stillframe replicas 5` has not finished");
                assertThat(Cli.run("group", "add", "--cluster", folder).complaint())
                        .contains("has not finished");

                cluster.nodes.follow();
                var again = CompletableFuture.supplyAsync(() -> Cli.run("replicas", 5, "--cluster", folder));
                eventually(
                        "a fourth replica votes",
                        () -> config(folder).topology().voting() > 3);
                cluster.nodes.kill(0);
                cluster.nodes.start(0);
                assertThat(again.join().output()).contains("5 replicas");
                cluster.nodes.follow();
                cluster.nodes.awaitReady(TestCluster.PATIENCE);

                // Three of five are a majority, and only one of them is from before.
                cluster.nodes.kill(1);
                cluster.nodes.kill(2);
                counting.awaitProgress();
                Path ofFive = proof(cluster, "five.json");
                cluster.nodes.start(1);
                cluster.nodes.start(2);
                assertThat(Cli.run("reader", "add", "--cluster", stale).complaint())
                        .contains("out of date");
                assertThat(verdictOn(ofThree, folder)).contains("verified");

                Cli.run("replicas", 3, "--cluster", folder).output();
                eventually("the last two exit", () -> !cluster.nodes.isRunning(3) && !cluster.nodes.isRunning(4));
                cluster.nodes.kill(1);
                counting.awaitProgress();
                assertThat(verdictOn(ofFive, folder)).contains("verified");
            }
        }
    }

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

            var one = CompletableFuture.supplyAsync(() -> Cli.run("group", "remove", "g1", "--cluster", first));
            Cli other = Cli.run("group", "remove", "g2", "--cluster", second);

            boolean firstWon = one.join().status() == 0;
            (firstWon ? one.join() : other).output();
            assertThat((firstWon ? other : one.join()).complaint()).contains("out of date");
            assertThat(config(firstWon ? second : first).topology().epoch()).isEqualTo(1);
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
                    .contains("agreed on `stillframe group add`");
            assertThat(folder.resolve("cluster.toml")).hasContent(before);
            assertThat(folder.resolve("reader-0")).doesNotExist();

            assertThat(Cli.run("group", "add", "--cluster", folder).complaint()).contains("undo it from here");
            Cli.run("group", "remove", "g1", "--cluster", folder).output();
            assertThat(cluster.admin().status(0).epoch()).isEqualTo(2);
        }
    }

    private Path proof(TestCluster cluster, String name) throws IOException {
        String key = "Bearer " + cluster.folder().adminKey();
        var answer = cluster.succeed(0, "read/cell-0/walk", WALK, "Stillframe-Proof", "true", "Authorization", key);
        return Files.writeString(dir.resolve(name), answer.body().toString());
    }

    private String verdictOn(Path proof, Path folder) {
        return Cli.run("verify", proof, "--cluster", folder, "--app", "probe", "--app", dir.resolve("FIRST.jar"))
                .output();
    }

    private static ClusterConfig config(Path folder) {
        return ClusterFolder.open(folder).config();
    }

    private static List<String> urls(Path folder) {
        ClusterConfig config = config(folder);
        return config.members().stream().map(config::url).map(String::valueOf).toList();
    }
}
