package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.StillHost;
import dev.stillframe.core.runtime.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateReplicasTest {
    private final Topology topology = new Topology(2, 3).onSharedNodes(3);
    private final List<String> heard = new ArrayList<>();
    private final LateReplicas late = new LateReplicas(
            new Settings(topology, topology.holderOf(0), Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20),
            new Timers(new StillHost()),
            (from, to, batch, offset, _) -> heard.add(from + " to " + to + ": " + batch[offset]));

    @Test
    void onlyWhatALateReplicaSendsOutsideItsGroupWaits() {
        late.delay(Map.of(1, 1_000L), 100);

        late.receive(1, 0, new byte[] {1}, 0, 1);
        late.receive(1, 3, new byte[] {2}, 0, 1);
        late.receive(4, 0, new byte[] {3}, 0, 1);
        late.turn();

        assertThat(heard).containsExactly("1 to 0: 1", "4 to 0: 3");
    }

    @Test
    void nothingOvertakesWhatWaitsWhenTheFaultEnds() {
        late.delay(Map.of(1, 0L), 100);
        late.receive(1, 3, new byte[] {0, 1}, 1, 1);
        late.delay(Map.of(), 100);
        late.receive(1, 3, new byte[] {2}, 0, 1);

        late.turn();

        assertThat(heard).containsExactly("1 to 3: 1", "1 to 3: 2");
    }
}
