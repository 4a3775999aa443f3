package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
    @ParameterizedTest
    @CsvSource({"320, 16, 15", "1600, 96, 90", "6400, 3200, 3000"})
    void aSharedReaderKeepsAStoreWhenItsHeapLendsNothing(long heapMib, long spareMib, long keptMib) {
        Topology shared = new Topology(2, 3).onSharedNodes(3);
        int node = shared.holderOf(1);
        Topology topology = shared.withReaders(List.of(node));
        long heapBytes = heapMib << 20;
        var whole = new Settings(
                topology, node, Limits.DEFAULTS, new byte[32], new byte[32], heapBytes, heapBytes + (spareMib << 20));

        long ownBytes = NodeSettings.partOf(whole, heapBytes, node, topology).storeBytes();
        long replicasBytes = topology.heldBy(node).stream()
                .mapToLong(seat ->
                        NodeSettings.partOf(whole, heapBytes, seat, topology).storeBytes())
                .sum();

        assertThat(ownBytes - heapBytes).isEqualTo(keptMib << 20);
        assertThat(ownBytes + replicasBytes).isEqualTo(whole.storeBytes());
    }
}
