package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.Preparation;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No node gives up its old files until all have prepared their new ones, and a kill at any step loses nothing. */
class ConversionTest {
    /** Each leaves the disk as the one before does, and then does its own part. */
    enum Kill {
        AFTER_GOING_ON,
        AMID_DELETING,
        BEFORE_MOVING,
        AMID_MOVING
    }

    @TempDir
    Path dir;

    @Test
    void aRefusalAnywhereLeavesEveryOldFileAsItWas() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Files.delete(filesOf(folder.node(1).data(), "checkpoint-").getFirst());
        Map<String, String> before = oldFiles(folder);

        assertThat(Starts.refusalOf(folder.node(1).path())).contains("old files are unchanged", "damaged");
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);

            assertThat(cluster.call(0, "update/desk/note", "[1]").code()).isEqualTo("unavailable");
            assertThat(cluster.get(0, "/v1/health").statusCode()).isEqualTo(200);
            assertThat(cluster.call(0, "admin/upgrade", "").code()).isEqualTo("unauthorized");
            // It has reached no peer, so not even the admin key counts without the cluster's secret.
            assertThat(cluster.callWithoutKey(0, "admin/upgrade", "", "Authorization", "Bearer " + folder.adminKey())
                            .code())
                    .isEqualTo("unauthorized");
            assertThat(Cli.run("status", "--cluster", folder.path()).output())
                    .contains(
                            "g0: waiting for `stillframe upgrade`",
                            "g0-r0: it has prepared its new files, and waits for `stillframe upgrade`");
            assertThat(Cli.run("upgrade", "--wait-s", 0, "--cluster", folder.path())
                            .complaint())
                    .contains("g1-r0 (down)");
            assertThat(cluster.nodes.stop(0)).isZero();
        }

        assertThat(oldFiles(folder)).isEqualTo(before);
        assertThat(folder.node(1).data().resolve("prepared")).doesNotExist();
    }

    @Test
    void anUpgradeNeedsNoNodesFolderButOneNodesWordIsTooLittle() throws IOException {
        ClusterFolder folder = Recording.FIFTH_RELEASE.copyTo(dir.resolve("cluster"));
        Path operators = operatorsCopyOf(folder);
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
            String share =
                    cluster.admin().status(0).json().path("key_agreement").asText("0");
            String path = "admin/upgrade?key_agreement=" + share;

            assertThat(cluster.callWithoutKey(0, path, "", "Authorization", "Bearer " + folder.adminKey())
                            .code())
                    .isEqualTo("unauthorized");
            assertThat(Cli.run("status", "--cluster", operators).output()).contains("prepared");
            // This node alone cannot know that the key is still good.
            try (var keyOnly = new AdminClient(ClusterFolder.open(operators))) {
                assertThat(keyOnly.status(0).json().fieldNames())
                        .toIterable()
                        .containsExactlyInAnyOrder(
                                "id",
                                "role",
                                "version",
                                "newest_cluster_version",
                                "epoch",
                                "key_agreement",
                                "ready",
                                "warnings");
            }
            assertThat(cluster.admin().status(0).json().has("client_keys")).isTrue();

            folder.config().processes().stream().skip(1).forEach(node -> cluster.nodes.start(node.node()));
            assertThat(Cli.run("upgrade", "--wait-s", 90, "--cluster", operators)
                            .output())
                    .contains("now at version " + Version.NEWEST);
            assertHoldsEverything(cluster, Recording.FIFTH_RELEASE);
        }
    }

    /** A folder with no node's files, and so without the cluster's secret. */
    private Path operatorsCopyOf(ClusterFolder folder) throws IOException {
        Path operators = Files.createDirectory(dir.resolve("operator"));
        for (String name : List.of(ClusterFile.NAME, "admin.key")) {
            Files.copy(folder.path().resolve(name), operators.resolve(name));
        }
        return operators;
    }

    /** A group of one replica would serve without it, but a larger one could elect two leaders in a term. */
    @Test
    void thePreparedFilesKeepTheVote() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Path data = folder.node(0).data();
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);

            assertThat(data.resolve("prepared/vote")).hasSameBinaryContentAs(data.resolve("vote"));
        }
    }

    /** The earlier release may have run since they were made. */
    @Test
    void filesThatAnotherProcessPreparedAreNeverUsed() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Path data = folder.node(0).data();
        Path lastSegment = filesOf(data, "log-").getLast();
        Path aside = Files.move(lastSegment, dir.resolve("segment"));
        Path stale = Files.createDirectory(data.resolve("prepared"));
        for (Path file : filesOf(data, "")) {
            Files.copy(file, stale.resolve(file.getFileName()));
        }
        Files.writeString(stale.resolve("log-000000000999"), "cut short");
        Files.move(aside, lastSegment);

        try (TestCluster cluster = TestCluster.upgrade(folder)) {
            assertHoldsEverything(cluster, Recording.THIRD_RELEASE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepared", "converted"})
    void aLeftoverFolderReplacesNothingOfANodeThatHasServed(String name) throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        try (TestCluster cluster = TestCluster.upgrade(folder)) {
            cluster.nodes.kill(0);
            Path left = Files.createDirectory(folder.node(0).data().resolve(name));
            Files.writeString(left.resolve("log-000000000999"), "cut short");

            cluster.nodes.start(0);

            assertHoldsEverything(cluster, Recording.THIRD_RELEASE);
        }
    }

    /** Its checkpoint has the name that `restore` gives. */
    @Test
    void theOldFolderCopiedOverAConvertedDiskChangesNothing() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Path data = folder.node(0).data();
        Path restored = Files.createDirectory(dir.resolve("restored"));
        Path checkpoint = Files.move(filesOf(data, "checkpoint-").getLast(), data.resolve("checkpoint-000000000001"));
        Files.copy(checkpoint, restored.resolve(checkpoint.getFileName()));
        try (TestCluster cluster = TestCluster.upgrade(folder)) {
            cluster.nodes.kill(0);
            Starts.copyOver(restored, data);

            cluster.nodes.start(0);

            assertHoldsEverything(cluster, Recording.THIRD_RELEASE);
        }
    }

    /** The data of 0.1.0 has the most steps, since it also gets its identity. */
    @ParameterizedTest
    @EnumSource
    void theNextStartFinishesWhatAKillHasLeft(Kill kill) throws IOException {
        ClusterFolder folder = Recording.FIRST_RELEASE.copyTo(dir.resolve("cluster"));
        Path data = folder.node(0).data();
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
            cluster.nodes.kill(0);
            leaveAs(kill, folder);

            cluster.nodes.startAll();

            assertHoldsEverything(cluster, Recording.FIRST_RELEASE);
            assertThat(data.resolve("prepared")).doesNotExist();
            assertThat(data.resolve("converted")).doesNotExist();
            assertThat(data.resolve("identity.toml")).content().contains("version = " + Version.OLDEST);
        }
    }

    @Test
    void aDiskThatReturnsLaterGoesOnByItself() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Path late = ReplaceTest.copy(folder.path(), dir.resolve("late"));
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
            startAndAwaitPrepared(cluster, 1);
            assertThat(Cli.run("upgrade", "--declare-later", "--wait-s", 60, "--cluster", folder.path())
                            .complaint())
                    .contains("nothing was changed", "--never-grew");
            assertThat(Cli.run("upgrade", "--declare-later", "--never-grew", "--wait-s", 60, "--cluster", folder.path())
                            .output())
                    .contains("now at version " + Version.NEWEST);
            assertThat(Cli.run("upgrade", "--wait-s", 60, "--cluster", folder.path())
                            .output())
                    .contains("already");
            cluster.nodes.kill(1);

            try (TestCluster host = TestCluster.of(ClusterFolder.open(late))) {
                host.nodes.start(1);
                eventually("it has gone on", () -> {
                    NodeStatus status = host.admin().status(1);
                    return !status.isDown() && !Preparation.isWaiting(status);
                });
                eventually(
                        "it has the cluster's version",
                        () -> host.admin().status(1).clusterVersion() == Version.NEWEST);
                assertThat(late.resolve("g1-r0/data/roster.toml")).content().contains("version = " + Version.NEWEST);
            }
        }
    }

    @Test
    void storedFieldsThatTheJarLacksHoldTheUpgradeUp() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
            startAndAwaitPrepared(cluster, 1);

            // Without the cluster's secret, the command must first earn the nodes' findings.
            for (Path copy : List.of(folder.path(), operatorsCopyOf(folder))) {
                assertThat(Cli.run("upgrade", "--wait-s", 60, "--cluster", copy).complaint())
                        .contains("nothing was changed", "shelf.rows", "memo", "--declare-later");
            }
        }
    }

    @Test
    void aGroupWhoseDisksAreAllEmptyHoldsTheUpgradeUp() throws IOException {
        ClusterFolder folder = Recording.THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Files.move(folder.node(1).data(), dir.resolve("unmounted"));
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
            startAndAwaitPrepared(cluster, 1);

            assertThat(Cli.run("upgrade", "--wait-s", 60, "--cluster", folder.path())
                            .complaint())
                    .contains("every disk of g1 is empty");
            assertThat(filesOf(folder.node(1).data(), "")).isEmpty();
        }
    }

    private static void leaveAs(Kill kill, ClusterFolder folder) throws IOException {
        Path data = folder.node(0).data();
        Files.write(data.resolve("roster.toml"), folder.config().roster().toBytes());
        List<Path> old = filesOf(data, "").stream()
                .filter(file -> !file.toString().endsWith(".toml"))
                .toList();
        Files.createFile(data.resolve("converting"));
        for (Path file : switch (kill) {
            case AFTER_GOING_ON -> List.<Path>of();
            case AMID_DELETING -> old.subList(0, old.size() / 2);
            case BEFORE_MOVING, AMID_MOVING -> old;
        }) {
            Files.delete(file);
        }
        if (kill == Kill.BEFORE_MOVING || kill == Kill.AMID_MOVING) {
            try (DataFolder held = DataFolder.lock(data)) {
                Identity.adopt(folder.node(0), held, true);
            }
            Path converted = Files.move(data.resolve("prepared"), data.resolve("converted"));
            List<Path> fresh = filesOf(converted, "");
            for (Path file : fresh.subList(0, kill == Kill.AMID_MOVING ? fresh.size() / 2 : 0)) {
                Files.move(file, data.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    static void startAndAwaitPrepared(TestCluster cluster, int node) {
        cluster.nodes.start(node);
        eventually("it has prepared", () -> cluster.admin().status(node).role().equals("prepared"));
    }

    static void assertHoldsEverything(TestCluster cluster, Recording recording) throws IOException {
        assertThat(cluster.succeed(1, "read/desk/everything", "null").body().path("result"))
                .isEqualTo(recording.saved("answer.json").required("result"));
    }

    /** The hash of each file that the earlier release reads. */
    static Map<String, String> oldFiles(ClusterFolder folder) throws IOException {
        var hashes = new TreeMap<String, String>();
        for (Path file : Stream.of(
                        filesOf(folder.path(), ClusterFile.NAME),
                        filesOf(folder.node(0).data(), ""),
                        filesOf(folder.node(1).data(), ""))
                .flatMap(List::stream)
                .toList()) {
            hashes.put(file.toString(), HexFormat.of().formatHex(Sha256.of(Files.readAllBytes(file))));
        }
        return hashes;
    }

    private static List<Path> filesOf(Path folder, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> Files.isRegularFile(file)
                            && file.getFileName().toString().startsWith(prefix)
                            && !file.endsWith("LOCK"))
                    .sorted()
                    .toList();
        }
    }
}
