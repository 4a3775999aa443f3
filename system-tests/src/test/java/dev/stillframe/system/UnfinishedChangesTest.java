package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that meet a group which is down, empty, or still being added. */
class UnfinishedChangesTest {
    @TempDir
    Path dir;

    @Test
    void anAdditionOfTwoGroupsAdmitsOnlyItsOwnUndoing() {
        var plan = TestCluster.plan(1, 1).withFirstPort(FreePorts.find(8));
        try (TestCluster cluster = TestCluster.start(plan, dir)) {
            run("group", "add", "--count", 2, "--wait-s", 0).complaint();

            assertThat(run("group", "remove", "g0").complaint()).contains("`stillframe group add` has not finished");
            assertThat(run("reader", "remove", "g0-r0").complaint())
                    .contains("`stillframe group add` has not finished");
            run("group", "remove", "g2").output();
            assertThat(run("status").output()).contains("`stillframe group add` has not finished");
            run("group", "remove", "g1").output();

            assertThat(run("status").output()).doesNotContain("g1", "g2", "has not finished");
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");
        }
    }

    @Test
    void aGroupWithNoShardIsNotBootstrappedAgainButCanBeRemovedWhileItIsDown() throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1), dir)) {
            run("balance", "--empty", "g1", "--apply").output();
            cluster.nodes.kill(1);
            Files.move(cluster.folder().node(1).data(), dir.resolve("unmounted"));
            cluster.nodes.start(1);
            eventually("it answers", () -> cluster.admin().status(1).isEmpty());

            assertThat(run("bootstrap").complaint()).contains("has run before");

            cluster.nodes.kill(1);
            run("group", "remove", "g1").output();
            cluster.succeed(0, "update/cell-1/put", "{\"key\": \"a\", \"value\": \"1\"}");
        }
    }

    private Cli run(Object... words) {
        return Cli.run(
                Stream.concat(Stream.of(words), Stream.of("--cluster", dir)).toArray());
    }
}
