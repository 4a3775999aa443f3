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
import dev.stillframe.cluster.StaleFile;
import dev.stillframe.core.base.cluster.Limit;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
                assertThat(Cli.run("status", "--cluster", stale).output()).contains("out of date");
                Cli.run("config", "--save", "--cluster", stale).output();
                assertThat(verdictOn(ofFive, stale)).contains("verified");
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
    void p14ASpareTakesALostReadersPlaceAndTheOldMachineStaysOut() throws IOException {
        var plan = TestCluster.plan(1, 3).withFirstPort(FreePorts.find(8));
        try (TestCluster cluster = TestCluster.start(
                plan.withLimits(plan.limits().with(Limit.REPAIR_AFTER_MS, 1_000)), dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            cluster.admin().deploy(Tally.FIRST.jarIn(dir), 1);
            Cli.run("spare", "hold", "--cluster", folder).output();
            var adding = CompletableFuture.supplyAsync(() -> Cli.run("spare", "add", "--cluster", folder));
            eventually("the spare has its folder", () -> !cluster.nodes.follow().isEmpty());
            assertThat(adding.join().output()).contains("Added the spare node-0");
            Path before = proof(cluster, "before.json");

            try (var counting = new Counting(urls(folder), "a")) {
                cluster.nodes.kill(1);
                awaitStatus(folder, "Its repair waits for the end of the maintenance hold");
                Cli.run("spare", "release", "--cluster", folder).output();
                awaitStatus(
                        folder, "the repair of g0-r1 by the spare node-0 is done", "g0: healthy", "readers: 2 of 2");
                assertThat(Cli.run("node", folder.resolve("g0-r1")).status()).isEqualTo(78);
                assertThat(config(folder).processes()).map(Member::id).contains("g0-r1");
                assertThat(StaleFile.mendFromDisks(ClusterFolder.open(folder))
                                .config()
                                .processes())
                        .as("what `dev` would start")
                        .map(Member::id)
                        .containsExactlyInAnyOrder("g0-r0", "g0-r2", "node-0");

                cluster.nodes.kill(2);
                counting.awaitProgress();
                Cli.run("config", "--save", "--cluster", folder).output();
                assertThat(verdictOn(proof(cluster, "after.json"), folder)).contains("verified");
                assertThat(verdictOn(before, folder)).contains("verified");
            }
        }
    }

    private static void awaitStatus(Path folder, String... words) {
        eventually(
                "status says " + words[0],
                () -> Stream.of(words)
                        .allMatch(Cli.run("status", "--cluster", folder).output()::contains));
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

    static ClusterConfig config(Path folder) {
        return ClusterFolder.open(folder).config();
    }

    static List<String> urls(Path folder) {
        ClusterConfig config = config(folder);
        return config.members().stream().map(config::url).map(String::valueOf).toList();
    }
}
