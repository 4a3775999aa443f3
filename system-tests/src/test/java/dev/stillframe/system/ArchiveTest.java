package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ArchiveFolder;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.updates.archive.Moment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive of a running cluster, which is killed once, and what can be had from it after the cluster has gone. */
class ArchiveTest {
    @TempDir
    static Path dir;

    private static Path archive;
    private static String rival;
    private static String metrics;
    private static Instant before;
    private static Instant after;

    @BeforeAll
    static void archiveAMistake() {
        archive = dir.resolve("archive");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1), dir.resolve("old"))) {
            Process first = keep(cluster);
            try {
                eventually("there is a base", () -> Files.isDirectory(archive.resolve("bases")));
                List.of("a", "b", "c").forEach(key -> put(cluster, key, "right"));
                before = awaitMoment();
                rival = Cli.run(
                                "archive",
                                archive,
                                "--keep",
                                "1d",
                                "--cluster",
                                cluster.folder().path())
                        .complaint();
                metrics = new String(cluster.get(1, "/metrics").body(), StandardCharsets.UTF_8);
            } finally {
                first.destroyForcibly().onExit().join();
            }
            put(cluster, "b", "wrong");
            put(cluster, "d", "new");
            Process second = keep(cluster);
            try {
                after = awaitMoment();
            } finally {
                second.destroyForcibly().onExit().join();
            }
        }
    }

    private static Process keep(TestCluster cluster) {
        return Cli.start(
                "archive",
                archive,
                "--keep",
                "1d",
                "--cluster",
                cluster.folder().path());
    }

    private static void put(TestCluster cluster, String key, String value) {
        cluster.succeed(0, "update/cell-1/put", "{\"key\": \"" + key + "\", \"value\": \"" + value + "\"}");
    }

    /** A time that stands for all that has been done so far, however slow the machine. */
    private static Instant awaitMoment() {
        long sinceMs = System.currentTimeMillis() + 500;
        var found = new AtomicReference<Moment>();
        eventually("a moment is saved", () -> {
            Moment latest = new ArchiveFolder(archive).find("latest");
            found.set(latest);
            return latest.askedMs() > sinceMs && latest.savedMs() - latest.askedMs() < Moment.REACH_MS;
        });
        return found.get().time();
    }

    private static List<String> export(String name, String file, Object... options) throws IOException {
        Path target = dir.resolve(name);
        Cli.run(Stream.concat(Stream.of("export", "cell.values", "--to", target), Stream.of(options))
                        .toArray())
                .output();
        return Files.readAllLines(target.resolve(file));
    }

    @Test
    void aRestoredClusterIsAsItWasAtATimeOfAnyOffset() {
        Path restored = dir.resolve("new");
        Cli.run(
                        "restore",
                        archive,
                        "--at",
                        before.atOffset(ZoneOffset.ofHoursMinutes(5, 45)),
                        "--dir",
                        restored,
                        "--port",
                        FreePorts.find(4))
                .output();
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(restored))) {
            assertThat(cluster.succeed(0, "read/cell-1/walk", "{\"keys\": [\"b\", \"d\"]}")
                            .body()
                            .path("result")
                            .toString())
                    .contains("right")
                    .doesNotContain("wrong", "new");
            assertThat(Cli.run("archive", archive, "--keep", "1s", "--cluster", restored)
                            .complaint())
                    .contains("another cluster");
        }
    }

    @Test
    void itStoresEachChangeOfNodesForItsNextStart() throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir.resolve("changing"))) {
            Path desk = cluster.folder().path();
            Path vault = Files.createDirectory(dir.resolve("vault"));
            for (String file : List.of(ClusterFile.NAME, "admin.key")) {
                Files.copy(desk.resolve(file), vault.resolve(file));
            }
            Process running = Cli.start("archive", vault.resolve("archive"), "--keep", "1d", "--cluster", vault);
            try {
                eventually("there is a base", () -> Files.isDirectory(vault.resolve("archive/bases")));
                Cli.run("reader", "add", "g0-r0", "--cluster", desk).output();

                eventually(
                        "its file has the new epoch",
                        () -> ClusterFolder.open(vault).config().topology().epoch() > 0);
            } finally {
                running.destroyForcibly().onExit().join();
            }
        }
    }

    @Test
    void aRangeOfKeysIsExported() throws IOException {
        assertThat(export(
                        "range",
                        "cell.values.csv",
                        "--from",
                        archive,
                        "--at",
                        after,
                        "--start",
                        "\"b\"",
                        "--end",
                        "\"d\"",
                        "--format",
                        "csv"))
                .containsExactly("\uFEFFshard,key,value", "\"cell-1\",\"b\",\"wrong\"", "\"cell-1\",\"c\",\"right\"");
    }

    @Test
    void theChangesAcrossItsDeathAreExported() throws IOException {
        assertThat(export(
                        "changes",
                        "cell.values.changes.jsonl",
                        "--from",
                        archive,
                        "--changes-since",
                        before,
                        "--at",
                        after))
                .map(line -> line.substring(line.indexOf("\"key\"")))
                .containsExactly(
                        "\"key\":\"b\",\"old\":\"right\",\"new\":\"wrong\"}", "\"key\":\"d\",\"new\":\"new\"}");
    }

    @Test
    void itShowsItsLagAndKeepsOthersOut() {
        assertThat(metrics).containsPattern("\nstillframe_archive_lag_ms [1-9]");
        assertThat(rival).contains("another command is writing");
        assertThat(Cli.run("archive", archive, "--list").output()).contains("restorable");
    }

    @Test
    void aDamagedMirrorGivesNothing() throws IOException {
        Path mirror = dir.resolve("mirror");
        new Shell(dir).run("cp -R " + archive + " " + mirror);
        String file = new ArchiveFolder(mirror).find(before.toString()).fileName();
        Files.write(mirror.resolve(file), new byte[40], StandardOpenOption.WRITE);

        assertThat(Cli.run("restore", mirror, "--at", after, "--dir", dir.resolve("none"))
                        .complaint())
                .contains(file + " is damaged");
        assertThat(Cli.run("export", "cell.values", "--from", mirror, "--at", after, "--to", dir.resolve("none"))
                        .complaint())
                .contains(file + " is damaged");
        assertThat(dir).isDirectoryNotContaining("glob:**/none*");
    }
}
