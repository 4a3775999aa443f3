package dev.stillframe.system;

import static dev.stillframe.system.GrowthTest.config;
import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster knows its own nodes, so no copy of its file has to. */
class StoredMembershipTest {
    private static final String PUT = "{\"key\": \"a\", \"value\": \"1\"}";

    @TempDir
    Path dir;

    @Test
    void aNewNodeNeedsOnlyItsFolderAndJoinsThoughTheCommandIsGone() throws IOException {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Path host = Files.createDirectory(dir.resolve("host"));
            Files.copy(folder.resolve(ClusterFile.NAME), host.resolve(ClusterFile.NAME));
            Cli.run("group", "add", "--wait-s", 0, "--cluster", folder).complaint();
            Path moved = Files.move(folder.resolve("g1-r0"), host.resolve("g1-r0"));

            Process node = Cli.start("node", moved);
            try {
                eventually(
                        "the group has joined", () -> cluster.admin().status(0).epoch() == 1);
                eventually(
                        "the change has ended",
                        () -> !run(folder, "status").output().contains("has not finished"));
                assertThat(run(folder, "group", "add").output()).contains("Added g1-r0.");
                run(folder, "move", "cell-0", "g1").output();
                cluster.succeed(0, "update/cell-0/put", PUT);

                String key = run(folder, "key", "add", "later").output().strip();
                try (var later = new AdminClient(ClusterFolder.open(folder), key)) {
                    assertThat(later.send(1, later.request(1, "/v1/nodes"), TestCluster.PATIENCE)
                                    .statusCode())
                            .isEqualTo(200);
                }
                Files.copy(
                        folder.resolve(ClusterFile.NAME),
                        host.resolve(ClusterFile.NAME),
                        StandardCopyOption.REPLACE_EXISTING);
                run(folder, "key", "check").output();
            } finally {
                node.destroy();
                node.onExit().join();
            }
            assertThat(config(folder).topology().groupNumbers()).containsExactly(0, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneWithNoDataWhetherOrNotItsHostHasAnOlderFile(boolean olderFile) throws IOException {
        var plan = TestCluster.plan(1, 1).withReaders(0).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Path host = Files.createDirectory(dir.resolve("host"));
            if (olderFile) {
                Files.copy(folder.resolve(ClusterFile.NAME), host.resolve(ClusterFile.NAME));
            }
            run(folder, "reader", "add", "--wait-s", 0).complaint();
            Path moved = Files.move(folder.resolve("reader-0"), host.resolve("reader-0"));
            assertThat(moved.resolve("data")).doesNotExist();

            Process node = Cli.start("node", moved);
            try {
                assertThat(run(folder, "reader", "add").output()).contains("reader-0");
            } finally {
                node.destroy();
                node.onExit().join();
            }
        }
    }

    @Test
    void anEditedFileIsAppliedOrRefusedWithTheReason() throws IOException {
        int port = FreePorts.find(8);
        try (TestCluster cluster =
                TestCluster.start(TestCluster.plan(1, 3).withReaders(0).withFirstPort(port), dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            String printed = run(folder, "config").output();
            String first = Files.readString(folder.resolve(ClusterFile.NAME));
            assertThat(printed).isEqualTo(first);
            assertThat(apply(folder, printed).output()).contains("already");
            assertThat(apply(folder, printed.replaceFirst("call_depth = [0-9]+", "call_depth = 3"))
                            .complaint())
                    .contains("does not store limits");
            assertThat(apply(folder, printed.replace("replicas = 3", "replicas = 5"))
                            .complaint())
                    .contains("need 5 [[nodes]]");

            String edited = printed.replace("id = \"g0-r1\"\n", "id = \"g0-r1\"\nreader = true\nsite = \"west\"\n")
                    .replace("http_port = " + (port + 2), "http_port = " + (port + 6))
                    .replace("link_port = " + (port + 5), "link_port = " + (port + 7));
            assertThat(apply(folder, edited).complaint()).contains("g0-r2 runs at its old address");
            for (String unseen : List.of(
                    printed.replace("link_port = " + (port + 3), "link_port = " + (port + 7)),
                    printed.replace("\"127.0.0.1\"", "\"localhost\""))) {
                assertThat(apply(folder, unseen).complaint()).contains("g0-r0 runs at its old address");
            }
            cluster.nodes.stop(2);
            assertThat(apply(folder, edited).output())
                    .contains("g0-r1 is a reader", "g0-r1 is in the zone west", "ports " + (port + 6));
            assertThat(apply(folder, edited).complaint()).contains("`stillframe config`");

            // The hosts keep the first file.
            Path desk = ReplaceTest.copy(folder, dir.resolve("desk"));
            Files.writeString(folder.resolve(ClusterFile.NAME), first);
            cluster.nodes.start(2);
            try (var admin = new AdminClient(ClusterFolder.open(desk))) {
                eventually("it serves at its new address", () -> admin.isReady(2));
            }
            assertThat(cluster.nodes.logFile(2))
                    .content()
                    .contains("ignores the address, zone or reader's role there of g0-r1, g0-r2");
            assertThat(run(folder, "config").output()).isEqualTo(Files.readString(desk.resolve(ClusterFile.NAME)));
        }
    }

    @Test
    void aMachineOfTheControllersGroupIsReplacedWhileThatHasNoLeader() {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 3), dir)) {
            cluster.succeed(0, "update/cell-0/put", PUT);
            List.of(0, 1).forEach(cluster.nodes::kill);
            cluster.nodes.start(1);
            eventually("it answers", () -> !cluster.admin().status(1).isDown());
            assertThat(cluster.admin().leader(0)).isEmpty();

            run(dir, "replace", "g0-r0", "--host", "127.0.0.1").output();
            cluster.nodes.start(0);

            eventually("the group has a leader", () -> cluster.admin().leader(0).isPresent());
            run(dir, "reader", "remove").output();
            assertThat(config(dir).member(0).generation()).isOne();
        }
    }

    @Test
    void aWishThatHasTakenNoStepIsMadeAnewWithItsNewOptionsAndKeys() {
        int port = FreePorts.find(12);
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 2).withFirstPort(port), dir)) {
            cluster.nodes.freeze(3);
            assertThat(run(dir, "replicas", 3, "--wait-s", 1).complaint())
                    .contains("a leader with a majority behind it: g1");
            // A command counts as watching for 5 s after it last asked.
            LockSupport.parkNanos(Duration.ofSeconds(6).toNanos());
            cluster.nodes.resume(3);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            eventually(
                    "it needs its operator", () -> run(dir, "status").output().contains("It waits for the command"));
            run(dir, "rotate", "cluster-key").output();

            var again = CompletableFuture.supplyAsync(() -> run(dir, "replicas", 3));
            eventually("the groups have grown", () -> {
                cluster.nodes.follow();
                return again.isDone();
            });

            assertThat(again.join().output()).contains("3 replicas");
            assertThat(dir).isDirectoryNotContaining("glob:**.retired-*");
        }
    }

    private Cli apply(Path folder, String text) throws IOException {
        return run(folder, "apply", Files.writeString(dir.resolve("edited.toml"), text));
    }

    private static Cli run(Path folder, Object... words) {
        return Cli.run(
                Stream.concat(Stream.of(words), Stream.of("--cluster", folder)).toArray());
    }
}
