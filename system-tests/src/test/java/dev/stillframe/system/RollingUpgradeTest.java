package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Installation;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds, which differ in a message and a stored file, in one cluster under load. */
class RollingUpgradeTest {
    @TempDir
    Path dir;

    @Test
    void nodesGoForwardAndBackOneByOneUntilTheClusterRecordsTheNewVersion() throws IOException {
        Installation next = NextRelease.buildIn(dir.resolve("next"));
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir.resolve("hosts"))) {
            Path desk = ReplaceTest.copy(cluster.folder().path(), dir.resolve("desk"));
            ClusterConfig config = cluster.folder().config();
            cluster.admin().deploy(Tally.FIRST.jarIn(dir), 1);
            try (var counting = new Counting(
                    config.members().stream()
                            .map(node -> config.url(node).toString())
                            .toList(),
                    "a")) {
                restart(cluster, 0, next, counting);
                restart(cluster, 1, next, counting);
                restart(cluster, 0, Installation.current(), counting);
                restart(cluster, 2, next, counting);

                assertThat(cluster.admin().status())
                        .map(node -> node.json().path("version").asText())
                        .containsExactly(Version.release(), NextRelease.NAME, NextRelease.NAME);
                assertThat(Cli.runOn(next, "upgrade", "--cluster", desk).complaint())
                        .contains("These do not: g0-r0");

                restart(cluster, 0, next, counting);
                assertThat(Cli.run("status", "--cluster", desk).output())
                        .contains(NextRelease.NAME, "stillframe upgrade");
                assertThat(Cli.run("upgrade", "--cluster", desk).complaint()).contains("the new release's command");
                assertThat(Cli.runOn(next, "upgrade", "--cluster", desk).output())
                        .contains("now at version " + (Version.newest() + 1));
                restart(cluster, 1, next, counting);

                cluster.nodes.stop(2);
                assertThat(Cli.run("node", cluster.folder().node(2).path()).complaint())
                        .contains("for this version of Stillframe");
                counting.awaitProgress();
            }
        }
    }

    /** A survey is what sends the message that differs. */
    private static void restart(TestCluster cluster, int node, Installation release, Counting counting) {
        assertThat(cluster.nodes.stop(node)).isZero();
        cluster.nodes.start(node, TestCluster.OPTIONS, release);
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
        counting.awaitProgress();
        eventually(
                "all answer its survey",
                () -> TestCluster.Result.of(cluster.get(node, "/v1/survey"))
                                .body()
                                .findValues("vitals")
                                .size()
                        == 3);
        assertThat(cluster.admin().status())
                .map(status -> status.json().at("/gauges/links_refused").asInt())
                .isEqualTo(List.of(0, 0, 0));
    }
}
