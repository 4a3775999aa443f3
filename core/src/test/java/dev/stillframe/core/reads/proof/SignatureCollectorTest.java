package dev.stillframe.core.reads.proof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.StillHost;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SignatureCollectorTest {
    @Test
    void aCertificateHasTheMajorityOfOneEpoch() {
        var settings = new Settings(new Topology(1, 5), 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20);
        var collector = new SignatureCollector(Node.of(settings, new StillHost()), 0, 0, Attest.of(1, 1, List.of()), 0);

        collector.receive(4, signed(0, 3));
        collector.receive(0, signed(2, 2));
        collector.receive(3, signed(1, 3));
        assertThat(collector.evidence()).isNull();

        collector.receive(1, signed(2, 2));
        assertThat(collector.evidence().epoch()).isEqualTo(2);
        assertThat(collector.evidence().certificate()).map(Signature::node).containsExactly(0, 1);
    }

    private static Attested signed(long epoch, int majority) {
        return new Attested(
                1, epoch, majority, new byte[32], new byte[64], new Extract(1, new byte[0]), Attested.Hindrance.NONE);
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void itAsksThePresentReplicasAgainWhenNoSignerIsStillInTheGroup() {
        Topology topology = new Topology(2, 3);
        Node node =
                Node.of(new Settings(topology, 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20), new StillHost());
        SignatureCollector canvass = new SignatureCollector(node, 1, 0, Attest.of(1, 1, List.of()), 0);
        int outsider = topology.node(0, 1);
        canvass.receive(outsider, new Attested(1, 0, 2, new byte[32], new byte[64], null, Attested.Hindrance.NONE));

        canvass.retry();

        assertThat(topology.nodesOf(1)).allMatch(node.outbox()::isOpen);
    }
}
