package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The way back to service while every group is quarantined, so that no node is ready. */
class QuarantinedGroupsTest {
    @TempDir
    Path dir;

    @Test
    void timersCanBeCancelledAndALostDeploymentRepeated() throws IOException {
        Path folder = dir.resolve("cluster");
        Path jar = Tally.WITH_A_NEW_FIELD.jarIn(dir);
        try (var nodes = LocalCluster.start(TestCluster.plan(2, 1).create(folder), TestCluster.OPTIONS)) {
            Path data = nodes.folder().node(0).data();
            Cli.run("deploy", Tally.FIRST.jarIn(dir), "--cluster", folder).output();
            nodes.kill(0);
            Starts.copyOver(data, dir.resolve("snapshot"));
            nodes.start(0);
            nodes.awaitReady(TestCluster.PATIENCE);
            Cli.run("deploy", jar, "--cluster", folder).output();
            List.of(0, 1).forEach(nodes::kill);
            // g0 goes back to before that deployment, and both groups' disks count as damaged.
            Files.move(data, dir.resolve("lost"));
            Files.move(dir.resolve("snapshot"), data);
            for (int node : List.of(0, 1)) {
                Files.delete(nodes.folder().node(node).data().resolve("vote"));
                nodes.start(node);
                force(nodes, node);
            }
            assertThat(nodes.admin().status()).noneMatch(NodeStatus::isReady);

            Cli.run("timers", "cancel", "--all", "--to", "front.note", "--cluster", folder)
                    .output();
            assertThat(Cli.run("drop", "nothing", "--cluster", folder).complaint())
                    .contains("deploy again first");
            Cli.run("deploy", jar, "--cluster", folder).output();

            nodes.awaitReady(TestCluster.PATIENCE);
        }
    }

    private static void force(LocalCluster nodes, int node) {
        eventually("it answers", () -> !nodes.admin().status(node).isDown());
        nodes.admin().forceElection(node);
        eventually("it leads apart", () -> nodes.admin().status(node).leadsQuarantined());
    }
}
