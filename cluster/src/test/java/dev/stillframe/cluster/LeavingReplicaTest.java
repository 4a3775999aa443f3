package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeavingReplicaTest {
    @Test
    void theFileOfAReplacementHasEveryKeyThatTheNodesAreToldOf(@TempDir Path dir) {
        ClusterPlan plan = ClusterPlan.loopback(2, 3, 7000).withSharedNodes(3);
        ClusterFolder cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        ClusterConfig config = cluster.config();
        Topology running = config.topology();
        List<Integer> leaving = config.membersOf(1).stream().map(Member::node).toList();
        ClusterFolder removing = ClusterFileText.update(
                cluster,
                _ -> config.with(new Roster(NextEpoch.removeGroup(running, 1), config.everyMember()))
                        .with(new Changes("group remove g1", leaving, Signers.NONE, running, 0)));

        new Replacement("node-1", "127.0.0.1", null, true, Sharing.NOTHING, true, true).apply(removing);

        Roster inFile = ClusterFolder.open(dir).config().roster();
        assertThat(inFile.everyMember())
                .map(Member::publicKey)
                .containsExactlyElementsOf(inFile.under(running).everyMember().stream()
                        .map(Member::publicKey)
                        .toList());
    }
}
