package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.BackupRun;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of a busy cluster, and the cluster that is restored from it. */
class BackupTest {
    private static final String WALK = "read/cell-0/walk";
    private static final String APPEND = "update/cell-1/append";
    private static final String ONCE = "{\"key\": \"once\", \"value\": \"x\"}";

    /** Counts itself in the callback, so that a message that is lost or repeated either way shows. */
    private static final String DELEGATE = """
            {"key": "%s", "to": "cell-1", "call": {"service": "cell-3", "keys": ["wide"]}}""";

    @TempDir
    static Path dir;

    private static Path backup;
    private static TestCluster.Result keyed;
    private static String summary;
    private static String refusal;
    private static int acknowledged;
    private static int ballast;
    private static long lateId;

    @BeforeAll
    static void backUpWhileMessagesFlow() {
        backup = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.start(
                TestCluster.plan(2, 3).withLimits(Limits.DEFAULTS.with(Limit.DATA_MIB, 4)), dir.resolve("old"))) {
            keyed = cluster.succeed(0, APPEND, ONCE, "Idempotency-Key", "k");
            cluster.succeed(0, "update/cell-0/put", entry("big", 1_500_000));
            delegate(cluster, 5);
            eventually(
                    "the first messages are answered",
                    () -> value(cluster, "count").equals("+++++"));
            // What is sent from here on is still in flight at the backup's frame, since its receiver has no room for
            // it.
            cluster.succeed(0, "update/cell-3/put", entry("wide", 20_000));
            for (int length : List.of(200_000, 10_000)) {
                while (hasRoomFor(cluster, entry("ballast" + ballast, length))) {
                    ballast++;
                }
            }
            delegate(cluster, 5);
            for (int node = 0; node < 3; node++) {
                cluster.admin().inject(node, Faults.dropping(List.of("g1-r0", "g1-r1", "g1-r2")));
            }
            cluster.succeed(0, "update/cell-0/put", entry("apart", 1));
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            refusal = Cli.run(
                            "backup",
                            dir.resolve("unordered"),
                            "--cluster",
                            cluster.folder().path())
                    .complaint();
            for (int node = 0; node < 3; node++) {
                cluster.admin().inject(node, Faults.NONE);
            }
            summary = Cli.run("backup", backup, "--cluster", cluster.folder().path())
                    .output();
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"late\", \"value\": \"1\"}");
            lateId = id(cluster);
        }
    }

    /** Puts it if so. Another failure, as in an election, says nothing of the room. */
    private static boolean hasRoomFor(TestCluster cluster, String entry) {
        var stored = new AtomicBoolean();
        eventually("it is stored, or refused for want of room", () -> {
            TestCluster.Result put = cluster.call(0, "update/cell-3/put", entry);
            stored.set(put.status() == 200);
            return stored.get() || put.body().at("/error/reason").asText().equals("disk");
        });
        return stored.get();
    }

    private static String entry(String key, int length) {
        return "{\"key\": \"" + key + "\", \"value\": \"" + "b".repeat(length) + "\"}";
    }

    private static long id(TestCluster cluster) {
        return cluster.succeed(0, "update/cell-0/id", "{}")
                .body()
                .path("result")
                .asLong();
    }

    private static void delegate(TestCluster cluster, int count) {
        for (int i = 0; i < count; i++) {
            cluster.succeed(
                    0, "update/cell-0/delegate", DELEGATE.formatted("count"), "Idempotency-Key", "d" + acknowledged++);
        }
    }

    @Test
    void noneIsTakenWhileGroupsCannotHearEachOther() {
        assertThat(refusal).contains("the order of their updates is unknown");
    }

    @Test
    void aRestoredClusterGoesOnFromTheFrame() {
        assertThat(summary).contains("with 5 messages in flight");
        Path restored = dir.resolve("new");
        Cli.run("restore", backup, "--dir", restored, "--replicas", 2, "--port", FreePorts.find(8))
                .output();

        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(restored))) {
            for (int i = 0; i < ballast; i++) {
                cluster.succeed(0, "update/cell-3/remove", "{\"key\": \"ballast" + i + "\"}");
            }
            // Each channel keeps its order, so once this one has come back, so have all before it.
            cluster.succeed(0, "update/cell-0/delegate", DELEGATE.formatted("last"), "Idempotency-Key", "last");
            eventually(
                    "the last message is answered",
                    () -> !value(cluster, "last").isEmpty());
            assertThat(value(cluster, "count")).isEqualTo("+".repeat(acknowledged));
            assertThat(value(cluster, "big")).hasSize(1_500_000);
            assertThat(value(cluster, "late")).isEmpty();

            TestCluster.Result replayed = cluster.succeed(0, APPEND, ONCE, "Idempotency-Key", "k");
            assertThat(replayed.body().path("result").asText()).isEqualTo("x");
            assertThat(replayed.body().path("heights")).isEqualTo(keyed.body().path("heights"));

            assertThat(cluster.succeed(0, WALK, "{}").body().path("frame").asLong())
                    .isGreaterThan(Backup.open(backup).frame());
            TestCluster.Result refused = cluster.call(0, WALK, "{}", "Stillframe-Token", keyed.token());
            assertThat(refused.code()).isEqualTo("bad_token");
            assertThat(refused.message()).contains("from before a restore");
        }
    }

    @Test
    void noRestoreGivesAnIdThatTheOldClusterOrAnotherRestoreGave() {
        List<Long> ids = Stream.of("one", "other")
                .map(name -> {
                    Path restored = dir.resolve(name);
                    Cli.run("restore", backup, "--dir", restored, "--replicas", 1, "--port", FreePorts.find(4))
                            .output();
                    try (TestCluster cluster = TestCluster.start(ClusterFolder.open(restored))) {
                        return id(cluster);
                    }
                })
                .toList();

        assertThat(ids).doesNotHaveDuplicates().allMatch(id -> id > lateId && id < 1L << 53);
    }

    @Test
    void aClusterFileThatLacksAGroupGivesAWholeBackupOrNone() throws IOException {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("growing"))) {
            Path folder = cluster.folder().path();
            Path stale = Files.createDirectory(dir.resolve("stale"));
            for (String file : List.of("cluster.toml", "admin.key")) {
                Files.copy(folder.resolve(file), stale.resolve(file));
            }
            Cli.run("group", "add", "--wait-s", 0, "--cluster", folder).complaint();
            cluster.nodes.follow();
            Cli.run("group", "add", "--cluster", folder).output();
            Cli.run("move", "cell-0", "g1", "--cluster", folder).output();

            // As when the command could not ask the nodes, or the group was added just after it had.
            assertThatThrownBy(() -> BackupRun.take(ClusterFolder.open(stale), dir.resolve("partial")))
                    .hasMessageContaining("lacks a group");
            assertThat(dir.resolve("partial/backup.toml")).doesNotExist();

            Cli.run("backup", dir.resolve("whole"), "--cluster", stale).output();
            Backup whole = Backup.open(dir.resolve("whole"));
            assertThat(whole.topology().groupNumbers()).containsExactly(0, 1);
            assertThat(whole.finish())
                    .as("every state is sound, with no message in flight")
                    .isZero();
        }
    }

    @Test
    void theLimitsAndReplicasAreTheNodesAndNotThoseOfTheOperatorsFile() throws IOException {
        Limits raised = Limits.DEFAULTS.with(Limit.VALUE_BYTES, 4 << 20).with(Limit.CALL_DEPTH, 9);
        var plan = TestCluster.plan(1, 2).withFirstPort(FreePorts.find(6)).withLimits(raised);
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("raised"))) {
            Path folder = cluster.folder().path();
            Path stale = Files.createDirectory(dir.resolve("operator"));
            Files.copy(folder.resolve("admin.key"), stale.resolve("admin.key"));
            Files.writeString(
                    stale.resolve("cluster.toml"),
                    Files.readString(folder.resolve("cluster.toml"))
                            .replace("value_bytes = 4194304", "value_bytes = 2097152")
                            .replace("call_depth = 9", "call_depth = 30"));
            assertThat(Cli.run("status", "--cluster", stale).output())
                    .contains("has value_bytes = 2097152, but it is 4194304 on g0-r0, g0-r1.");
            assertThat(Cli.run("status", "--cluster", folder).output()).doesNotContain("value_bytes");

            Cli.run("replicas", 3, "--wait-s", 0, "--cluster", folder).complaint();
            cluster.nodes.follow();
            Cli.run("replicas", 3, "--cluster", folder).output();
            Cli.run("backup", dir.resolve("by-operator"), "--cluster", stale).output();
        }
        Backup saved = Backup.open(dir.resolve("by-operator"));
        assertThat(Limit.values()).allMatch(limit -> saved.limits().get(limit) == raised.get(limit));
        assertThat(saved.topology().replicas()).isEqualTo(3);
    }

    @Test
    void aBackupThatIsDamagedMixedOrOfAnotherShapeMakesNoCluster() throws IOException {
        Path copy = Files.createDirectory(dir.resolve("copy"));
        Path target = dir.resolve("never");
        assertThat(Cli.run("restore", copy, "--dir", target).complaint()).contains("not a finished backup");
        assertThat(Cli.run("restore", backup, "--dir", target, "--groups", 3).complaint())
                .contains("has 2 groups");

        String manifest = Files.readString(backup.resolve("backup.toml"));
        Files.writeString(copy.resolve("backup.toml"), manifest.substring(0, manifest.indexOf("g1 = ")));
        assertThat(Cli.run("restore", copy, "--dir", target).complaint()).contains("cut short");

        Files.writeString(copy.resolve("backup.toml"), manifest.substring(0, manifest.indexOf("steps = ") + 10));
        assertThat(Cli.run("restore", copy, "--dir", target).complaint()).contains("cut short");

        Files.writeString(copy.resolve("backup.toml"), manifest);
        Files.copy(backup.resolve("g1.checkpoint"), copy.resolve("g0.checkpoint"));
        assertThat(Cli.run("restore", copy, "--dir", target).complaint())
                .contains("not the state that backup.toml names");

        byte[] damaged = Files.readAllBytes(backup.resolve("g0.checkpoint"));
        damaged[damaged.length / 2] ^= 1;
        Files.write(copy.resolve("g0.checkpoint"), damaged);
        assertThat(Cli.run("restore", copy, "--dir", target).complaint())
                .contains("g0.checkpoint", "fails its checksum");
        assertThat(target).doesNotExist();
    }

    private static String value(TestCluster cluster, String key) {
        return cluster.succeed(0, WALK, "{\"keys\": [\"" + key + "\"]}", "Stillframe-Consistency", "fresh")
                .body()
                .at("/result/values/" + key)
                .asText("");
    }
}
