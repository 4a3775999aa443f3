package dev.stillframe.system;

import static dev.stillframe.system.Starts.edit;
import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies of the cluster file that are behind the cluster, or ahead of it. */
class OtherCopiesTest {
    @TempDir
    Path dir;

    @Test
    void noCommandLeavesOutAGroupThatItsFileLacks() throws IOException {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(4));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Path stale = deskOf(folder, "stale");
            Cli.run("group", "add", "--wait-s", 0, "--cluster", folder).complaint();
            cluster.nodes.follow();
            Cli.run("group", "add", "--cluster", folder).output();
            Cli.run("move", "cell-0", "g1", "--cluster", folder).output();

            assertThat(List.of("messages list", "timers list", "bootstrap")).allSatisfy(command -> {
                Path desk = deskOf(stale, command.replace(' ', '-'));
                run(command, desk).output();
                assertThat(ClusterFolder.open(desk).config().topology().groupNumbers())
                        .containsExactly(0, 1);
            });
            run("messages list", folder).output();

            // What an earlier release saved with the stale file.
            Path backup = dir.resolve("backup");
            Cli.run("backup", backup, "--cluster", stale).output();
            assertThat(backup.resolve("backup.toml")).content().contains("\ngroups = 2");
            edit(
                    backup.resolve("backup.toml"),
                    text -> text.replace("\ngroups = 2", "\ngroups = 1").replaceAll("(g1|checksum) = .*\n", ""));
            assertThat(Cli.run("restore", backup, "--dir", dir.resolve("never")).complaint())
                    .contains("lacks g1", "cell-0");

            Path older = deskOf(folder, "older");
            edit(older.resolve(ClusterFile.NAME), text -> text.replace("version = " + Version.NEWEST, "version = 3"));
            assertThat(Cli.run("backup", dir.resolve("unfit"), "--cluster", older)
                            .complaint())
                    .contains("from before `stillframe upgrade`");
            assertThat(dir.resolve("unfit/backup.toml")).doesNotExist();
        }
    }

    @Test
    void aCopyFromBeforeARotationOrAReplacementHandsOutNoKeys() throws IOException {
        Path folder = dir.resolve("cluster");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), folder)) {
            Path unrotated = keysOf(folder, dir.resolve("unrotated"));
            run("rotate cluster-key", folder).output();
            assertThat(run("rotate cluster-key --wait-s 2", unrotated).complaint())
                    .contains("out of date");
            assertThat(run("reader add --wait-s 2", unrotated).complaint()).contains("out of date");

            Path unreplaced = keysOf(folder, dir.resolve("unreplaced"));
            cluster.nodes.kill(1);
            assertThat(run("replace g0-r1 --host 127.0.0.1", unrotated).complaint())
                    .contains("out of date");
            run("replace g0-r1 --host 127.0.0.1", folder).output();
            cluster.nodes.start(1);
            eventually("it is ready", () -> cluster.admin().status(1).isReady());
            assertThat(run("rotate cluster-key --wait-s 2", unreplaced).complaint())
                    .contains("g0-r1", "from before `stillframe replace`");
        }
    }

    /** Copies a cluster's folder without its nodes' data. */
    static Path keysOf(Path folder, Path copy) throws IOException {
        try (var files = Files.walk(folder, 2)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(folder.relativize(file).toString()));
            }
        }
        return copy;
    }

    @Test
    void neitherARestartNorAReplacementAdmitsAGroupThatHasNotStarted() {
        var plan = TestCluster.plan(1, 2).withFirstPort(FreePorts.find(8));
        try (var nodes = LocalCluster.start(plan.create(dir.resolve("cluster")), TestCluster.OPTIONS)) {
            Path folder = nodes.folder().path();
            eventually(
                    "the group is agreed on",
                    () -> run("group add --wait-s 1", folder).complaint().contains("new: "));

            nodes.kill(1);
            assertThat(run("replace g0-r1 --host 127.0.0.1", folder).complaint())
                    .contains("`stillframe group add` has not finished");
            nodes.start(1);
            eventually("it is ready", () -> nodes.admin().status(1).isReady());
            assertThat(nodes.admin().status()).allMatch(node -> node.epoch() == 0);

            nodes.follow();
            run("group add", folder).output();
            assertThat(nodes.admin().status(1).epoch()).isOne();
        }
    }

    @Test
    void aCopyFromBeforeAReplacementLearnsOfItBeforeItChangesAnything() throws IOException {
        var plan = TestCluster.plan(2, 2).withFirstPort(FreePorts.find(8));
        try (var nodes = LocalCluster.start(plan.create(dir.resolve("cluster")), TestCluster.OPTIONS)) {
            Path folder = nodes.folder().path();
            Path stale = deskOf(folder, "stale");
            nodes.kill(1);
            run("replace g0-r1 --host 127.0.0.1", folder).output();
            nodes.start(1);
            eventually("it is ready", () -> nodes.admin().status(1).isReady());

            run("reader remove g1-r0", stale).output();

            assertThat(ClusterFolder.open(stale).config().member(1).generation())
                    .isOne();
            assertThat(nodes.admin().status(1).isReady()).isTrue();
            assertThat(nodes.admin().status(0).epoch()).isOne();
        }
    }

    @Test
    void andBeforeItReplacesAnotherNodeWithTheDatesOfTheOldKey() throws IOException {
        try (var nodes =
                LocalCluster.start(TestCluster.plan(1, 3).create(dir.resolve("cluster")), TestCluster.OPTIONS)) {
            Path folder = nodes.folder().path();
            String before = Files.readString(folder.resolve(ClusterFile.NAME));
            nodes.kill(1);
            run("replace g0-r1 --host 127.0.0.1", folder).output();
            nodes.start(1);
            eventually("it is ready", () -> nodes.admin().status(1).isReady());
            Path other = deskOf(folder, "other");
            Files.writeString(folder.resolve(ClusterFile.NAME), before);
            nodes.kill(2);

            run("replace g0-r2 --host 127.0.0.1", folder).output();

            var config = ClusterFolder.open(folder).config();
            assertThat(config.members()).map(member -> member.generation()).containsExactly(0, 1, 1);
            assertThat(config.changes()
                            .signers()
                            .counts(config.member(1).retiredKeys().getFirst(), Long.MAX_VALUE - 1))
                    .isFalse();

            var exact = ClusterFolder.open(other).config().signers();
            assertThat(config.signers().keyEnds()).containsAllEntriesOf(exact.keyEnds());
            assertThat(config.signers().keyStarts()).containsAllEntriesOf(exact.keyStarts());
        }
    }

    private Path deskOf(Path folder, String name) throws IOException {
        Path desk = Files.createDirectory(dir.resolve(name));
        for (String file : List.of(ClusterFile.NAME, "admin.key")) {
            Files.copy(folder.resolve(file), desk.resolve(file));
        }
        return desk;
    }

    private static Cli run(String command, Path folder) {
        return Cli.run(Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster", folder))
                .toArray());
    }
}
