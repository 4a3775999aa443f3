package dev.stillframe.core.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.StillHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BundlesTest {
    @Test
    void aProcessSpeaksOnlyForTheSeatsThatItHolds() {
        Topology topology = new Topology(2, 3).onSharedNodes(3);
        var settings = new Settings(topology, topology.holderOf(0), Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20);
        List<Integer> heard = new ArrayList<>();
        var bundles = new Bundles(settings, new StillHost(), (from, _, _, _, _) -> heard.add(from));
        var bundle = new Encoder();
        List.of(1, 2, 4).forEach(from -> bundle.varint(from).varint(0).bytes(new byte[8]));

        bundles.receive(topology.holderOf(1), bundle.buffer(), bundle.size());

        assertThat(heard).containsExactly(1, 4);
    }
}
