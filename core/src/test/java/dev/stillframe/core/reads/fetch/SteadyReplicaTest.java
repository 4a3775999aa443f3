package dev.stillframe.core.reads.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.StillHost;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Replica 2 of g0, asking one other group, while its round trips elsewhere take 4 ms. */
class SteadyReplicaTest {
    private static final int HOME = 2;

    private final StillHost host = new StillHost();
    private final Node node =
            Node.of(new Settings(new Topology(3, 5), HOME, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20), host);
    private final SteadyReplica.RoundTrip everywhere = new SteadyReplica.RoundTrip(256);
    private final SteadyReplica steady = new SteadyReplica(node, 0, everywhere);

    @Test
    void itKeepsToAReplicaThatIsAboutAsQuickAsTheOthers() {
        answerIn(7_000, 1000);

        assertThat(steady.current()).isEqualTo(HOME);
        assertThat(steady.takeProbe()).isFalse();
    }

    @Test
    void readersShareTheFollowersThatAQuorumNeedsAndOneMore() {
        Topology topology = new Topology(3, 7).withReadersApart(6);

        List<Integer> homes = topology.readers().stream()
                .map(reader -> new Settings(topology, reader, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20))
                .map(settings -> new SteadyReplica(Node.of(settings, host), 1, everywhere).home())
                .map(home -> Math.floorMod(home - topology.preferredLeader(1), 7))
                .toList();

        assertThat(homes).containsExactly(1, 2, 3, 4, 1, 2);
    }

    @Test
    void itLeavesOneThatIsMuchSlower() {
        answerIn(4_000, 200);
        answerIn(30_000, 20);

        assertThat(steady.current()).isNotEqualTo(HOME);
    }

    @Test
    void answersThatCameAfterItHadMovedOnTeachItPatience() {
        for (int i = 0; i < 200; i++) {
            int asked = steady.current();
            steady.avoid(asked);
            steady.answered(asked, 120_000);
        }

        assertThat(steady.patienceMicros()).isGreaterThan(120_000);
    }

    @Test
    void failuresTakeItThroughEveryReplicaBeforeAnyTwice() {
        Set<Integer> asked = new HashSet<>();
        for (int i = 0; i < 5; i++) {
            asked.add(steady.current());
            steady.avoid(steady.current());
        }

        assertThat(asked).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
    }

    @Test
    void onlyAPromptProbeBringsItHomeAndARelapseDelaysTheNext() {
        answerIn(4_000, 200);
        steady.avoid(HOME);
        pass(1_000_000);
        assertThat(steady.takeProbe()).isTrue();
        steady.probed(50_000);
        assertThat(steady.current()).isNotEqualTo(HOME);
        steady.probed(4_000);
        assertThat(steady.current()).isEqualTo(HOME);

        steady.avoid(HOME);
        pass(1_000_000);
        assertThat(steady.takeProbe()).isFalse();
        pass(1_000_000);
        assertThat(steady.takeProbe()).isTrue();
    }

    private void answerIn(long micros, int times) {
        for (int i = 0; i < times; i++) {
            for (int other = 0; other < 10; other++) {
                everywhere.add(4_000);
            }
            steady.answered(HOME, micros);
        }
    }

    private void pass(long micros) {
        host.micros += micros;
        node.timers().refresh();
    }
}
