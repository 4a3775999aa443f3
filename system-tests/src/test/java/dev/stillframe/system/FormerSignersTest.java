package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Signers;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What ends with a command must count for every frame before it, and for none after. */
class FormerSignersTest {
    @Test
    void aSmallerMajorityAndTheKeysThatLeaveEndWithTheirCommands(@TempDir Path dir) {
        var plan = TestCluster.plan(1, 3).withFirstPort(FreePorts.find(16));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            long before = frame(cluster);
            Process growing = Cli.start("replicas", 4, "--cluster", folder);
            TestCluster.eventually("the group has grown", () -> {
                cluster.nodes.follow();
                return !growing.isAlive();
            });
            assertThat(growing.exitValue()).isZero();
            assertThat(notes(folder).voters().getFirst().untilFrame()).isBetween(before, frame(cluster));

            String removed = key(folder, 3);
            before = frame(cluster);
            Cli.run("replicas", 3, "--cluster", folder).output();
            assertThat(notes(folder).voters().getLast().fromFrame()).isBetween(before, frame(cluster));
            assertThat(notes(folder).keyEnds().get(removed)).isBetween(before, frame(cluster));

            String replaced = key(folder, 1);
            cluster.nodes.kill(1);
            before = frame(cluster);
            Cli.run("replace", "g0-r1", "--host", "127.0.0.1", "--cluster", folder)
                    .output();
            assertThat(notes(folder).keyEnds().get(replaced)).isBetween(before, frame(cluster));
            assertThat(notes(folder).keyEnds()).containsOnlyKeys(removed, replaced);
            assertThat(notes(folder).keyStarts()).containsOnlyKeys(removed, key(folder, 1));
        }
    }

    private static long frame(TestCluster cluster) {
        return cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}")
                .body()
                .get("frame")
                .asLong();
    }

    private static Signers notes(Path folder) {
        return ClusterFolder.open(folder).config().changes().signers();
    }

    private static String key(Path folder, int node) {
        Member member = ClusterFolder.open(folder).config().member(node);
        return HexFormat.of().formatHex(member.publicKey());
    }
}
