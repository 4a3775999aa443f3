package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine is lost, another takes its slot, and then the lost one comes back. */
class ReplaceTest {
    private static final String PUT = "update/cell-0/put";
    private static final String WALK = "read/cell-0/walk";
    private static final String KEYS = "{\"keys\": [\"a\"]}";
    private static final int LOST = 1;

    @TempDir
    Path dir;

    @Test
    void theNewHostTakesOverAndTheOldOneStaysOut() throws IOException {
        int port = FreePorts.find(14);
        ClusterFolder hosts = ClusterPlan.loopback(2, 3, port).withTls().create(dir.resolve("hosts"));
        // The operator works on a copy, so that the running nodes' own cluster file never changes.
        Path desk = copy(hosts.path(), dir.resolve("desk"));
        Object[] replace = {"replace", "g0-r1", "--host", "localhost", "--port", port + 12, "--cluster", desk};

        try (TestCluster cluster = TestCluster.start(hosts)) {
            cluster.succeed(0, PUT, "{\"key\": \"a\", \"value\": \"1\"}");
            assertThat(Cli.run(replace).complaint()).contains("g0-r1 is still running");

            cluster.nodes.kill(2);
            Path proof = proofSignedByTheLostNode(cluster);
            cluster.nodes.kill(LOST);
            assertThat(Cli.run(replace).complaint()).contains("2 other replicas of its group must be told");

            cluster.nodes.start(2);
            cluster.nodes.kill(5);
            eventually("g0-r2 answers", () -> !cluster.admin().status(2).isDown());
            assertThat(Cli.run(replace).output()).contains("Will hear of it from a peer, g1-r2");

            try (var newHost = new LocalCluster(ClusterFolder.open(desk), TestCluster.OPTIONS)) {
                newHost.start(LOST);
                newHost.awaitReady(TestCluster.PATIENCE);
                cluster.nodes.start(5);
                cluster.nodes.awaitReady(TestCluster.PATIENCE);
                assertThat(hosts.node(5).data().resolve("roster.toml"))
                        .content()
                        .contains("localhost");

                for (int start = 0; start < 2; start++) {
                    cluster.nodes.start(LOST);
                    eventually("the old machine gives up", () -> cluster.nodes.exitedUnplanned(LOST));
                    assertThat(cluster.nodes.unplannedExits().getFirst()).contains("status 78", "was replaced");
                }

                // Now no update commits without the new node.
                cluster.nodes.kill(2);
                cluster.succeed(0, PUT, "{\"key\": \"a\", \"value\": \"2\"}");
            }
            assertThat(Cli.run("verify", proof, "--cluster", desk, "--app", "probe")
                            .output())
                    .startsWith("verified");
        }

        Files.copy(
                desk.resolve(ClusterFile.NAME),
                hosts.path().resolve(ClusterFile.NAME),
                StandardCopyOption.REPLACE_EXISTING);
        Cli old = Cli.run("node", hosts.node(LOST).path());
        assertThat(old.complaint()).contains("this folder is generation 0");
        assertThat(old.status()).isEqualTo(78);
    }

    @Test
    void aDiskThatHasOneOfTwoCopiesIsShutOutOnlyWithConsent() throws IOException {
        try (TestCluster cluster =
                TestCluster.start(ClusterPlan.loopback(1, 3, FreePorts.find(8)), dir.resolve("hosts"))) {
            Path desk = copy(cluster.folder().path(), dir.resolve("desk"));
            cluster.nodes.kill(2);
            eventually("two replicas serve", () -> cluster.admin().leader(0).isPresent());
            cluster.succeed(0, PUT, "{\"key\": \"a\", \"value\": \"1\"}");
            cluster.nodes.kill(LOST);
            eventually(
                    "the last replica stands still",
                    () -> cluster.admin().leader(0).isEmpty());
            cluster.nodes.start(2);
            awaitAnswers(cluster, 2);

            assertThat(replace("g0-r1", desk, "--latest-data").complaint())
                    .contains("too few replicas are known to have the latest updates of g0");

            replace("g0-r1", desk, "--latest-data", "--force").output();
        }
    }

    @Test
    void ofTwoReplacementsAtOnceOneIsRefusedAndSplitsNothing() throws IOException {
        int port = FreePorts.find(8);
        try (TestCluster cluster = TestCluster.start(ClusterPlan.loopback(1, 3, port), dir.resolve("hosts"))) {
            cluster.nodes.kill(LOST);
            List<Path> desks = List.of(dir.resolve("one"), dir.resolve("other"));
            for (Path desk : desks) {
                copy(cluster.folder().path(), desk);
            }

            List<Cli> runs = desks.stream()
                    .map(desk -> CompletableFuture.supplyAsync(
                            () -> Cli.run("replace", "g0-r1", "--host", "127.0.0.1", "--force", "--cluster", desk)))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();

            int winner = runs.getFirst().status() == 0 ? 0 : 1;
            assertThat(runs.get(1 - winner).complaint()).contains("nothing was changed", "out of date");
            Member successor = ClusterFolder.open(desks.get(winner)).config().member(LOST);
            assertThat(successor.hasHad(ClusterFolder.open(desks.get(1 - winner))
                            .config()
                            .member(LOST)
                            .publicKey()))
                    .isTrue();
            try (var newHost = new LocalCluster(ClusterFolder.open(desks.get(winner)), TestCluster.OPTIONS)) {
                newHost.start(LOST);
                newHost.awaitReady(TestCluster.PATIENCE);
                cluster.nodes.kill(0);
                cluster.succeed(2, PUT, "{\"key\": \"a\", \"value\": \"1\"}");
            }
        }
    }

    @Test
    void anInterruptedOneYieldsToTheSuccessorThatARivalHasMade() throws IOException {
        int port = FreePorts.find(8);
        try (TestCluster cluster = TestCluster.start(ClusterPlan.loopback(1, 3, port), dir.resolve("hosts"))) {
            Path rival = cluster.folder().path();
            cluster.nodes.kill(LOST);
            Path desk = copy(rival, dir.resolve("desk"));
            // No node hears of this one, and it gives the old key no end.
            List.of(0, 2).forEach(cluster.nodes::kill);
            replace("g0-r1", desk, "--force", "--latest-keys", "--latest-data").output();
            Starts.edit(desk.resolve(ClusterFile.NAME), text -> text.replace("signed_until.", "replacing_until."));
            List.of(0, 2).forEach(cluster.nodes::start);
            awaitAnswers(cluster, 0, 2);
            replace("g0-r1", rival, "--latest-data").output();

            assertThat(replace("g0-r1", desk, "--latest-data").complaint())
                    .contains("nothing was changed", "out of date");

            replace("g0-r1", desk, "--latest-data", "--catch-up", "--other-copy", rival.resolve(ClusterFile.NAME))
                    .output();
            assertThat(ClusterFolder.open(desk).config().member(LOST).retiredKeys())
                    .containsExactlyElementsOf(
                            ClusterFolder.open(rival).config().member(LOST).publicKeys());
        }
    }

    @Test
    void whereTheNodesAreSplitBetweenTwoSuccessorsTheNextRetiresBoth() throws IOException {
        int port = FreePorts.find(8);
        try (TestCluster cluster = TestCluster.start(ClusterPlan.loopback(1, 3, port), dir.resolve("hosts"))) {
            List.of(LOST, 2).forEach(cluster.nodes::kill);
            Path one = copy(cluster.folder().path(), dir.resolve("one"));
            Path other = copy(cluster.folder().path(), dir.resolve("other"));
            replace("g0-r1", one, "--force", "--latest-data").output();
            cluster.nodes.kill(0);
            cluster.nodes.start(2);
            awaitAnswers(cluster, 2);
            replace("g0-r1", other, "--force", "--latest-data").output();
            cluster.nodes.start(0);
            awaitAnswers(cluster, 0);

            replace("g0-r1", one, "--latest-data").output();

            assertThat(ClusterFolder.open(one).config().member(LOST).retiredKeys())
                    .contains(ClusterFolder.open(other).config().member(LOST).publicKey());
            try (var newHost = new LocalCluster(ClusterFolder.open(one), TestCluster.OPTIONS)) {
                newHost.start(LOST);
                newHost.awaitReady(TestCluster.PATIENCE);
            }
        }
    }

    @Test
    void anOldMachineThatIsBackAfterAnInterruptedOneIsNotOustedByOtherCommands() throws IOException {
        int port = FreePorts.find(8);
        try (TestCluster cluster = TestCluster.start(ClusterPlan.loopback(1, 3, port), dir.resolve("hosts"))) {
            List.of(0, LOST, 2).forEach(cluster.nodes::kill);
            Path desk = copy(cluster.folder().path(), dir.resolve("desk"));
            replace("g0-r1", desk, "--port", port + 6, "--force", "--latest-keys", "--latest-data")
                    .output();
            Starts.edit(desk.resolve(ClusterFile.NAME), text -> text.replace("signed_until.", "replacing_until."));
            List.of(0, LOST, 2).forEach(cluster.nodes::start);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            cluster.nodes.kill(2);

            Cli.run("reader", "add", "g0-r0", "--cluster", desk).output();
            replace("g0-r2", desk).output();

            assertThat(cluster.nodes.isRunning(LOST)).isTrue();
            assertThat(ClusterFolder.open(desk).config().member(LOST).generation())
                    .isZero();
            assertThat(desk.resolve(ClusterFile.NAME)).content().doesNotContain("replacing_until");
            cluster.succeed(0, PUT, "{\"key\": \"a\", \"value\": \"1\"}");
        }
    }

    @Test
    void aFileWithAChangeUnderWayYieldsToTheSuccessorThatARivalHasMade() throws IOException {
        int port = FreePorts.find(8);
        try (TestCluster cluster = TestCluster.start(ClusterPlan.loopback(1, 3, port), dir.resolve("hosts"))) {
            Path rival = copy(cluster.folder().path(), dir.resolve("rival"));
            addReader(rival, port + 6).complaint();
            Path desk = copy(rival, dir.resolve("desk"));
            List.of(0, LOST, 2).forEach(cluster.nodes::kill);
            for (int unheard = 0; unheard < 2; unheard++) {
                replace("g0-r1", desk, "--force", "--latest-keys", "--never-lost-updates")
                        .output();
            }
            List.of(0, 2).forEach(cluster.nodes::start);
            awaitAnswers(cluster, 0, 2);
            replace("g0-r1", rival, "--latest-data").output();

            assertThat(Cli.run("config", "--save", "--cluster", desk).output()).isEmpty();

            assertThat(ClusterFolder.open(desk).config().member(LOST).publicKeys())
                    .containsExactlyElementsOf(
                            ClusterFolder.open(rival).config().member(LOST).publicKeys());
        }
    }

    private static Cli addReader(Path folder, int port) {
        return Cli.run("reader", "add", "--hosts", "127.0.0.1", "--port", port, "--wait-s", 5, "--cluster", folder);
    }

    private static Cli replace(String node, Path folder, Object... options) {
        return Cli.run(Stream.concat(
                        Stream.of("replace", node, "--host", "127.0.0.1", "--cluster", folder), Stream.of(options))
                .toArray());
    }

    private static void awaitAnswers(TestCluster cluster, int... nodes) {
        eventually(
                "they answer",
                () -> IntStream.of(nodes)
                        .noneMatch(node -> cluster.admin().status(node).isDown()));
    }

    private Path proofSignedByTheLostNode(TestCluster cluster) throws IOException {
        String key = "Bearer " + cluster.folder().adminKey();
        var answer = cluster.succeed(0, WALK, KEYS, "Stillframe-Proof", "true", "Authorization", key);
        return Files.writeString(dir.resolve("answer.json"), answer.body().toString());
    }

    static Path copy(Path from, Path to) throws IOException {
        Files.copy(from, to);
        try (Stream<Path> files = Files.isDirectory(from) ? Files.list(from) : Stream.empty()) {
            for (Path file : files.toList()) {
                try {
                    copy(file, to.resolve(file.getFileName()));
                } catch (NoSuchFileException _) {
                    // A running node has renamed its draft meanwhile.
                }
            }
        }
        return to;
    }
}
