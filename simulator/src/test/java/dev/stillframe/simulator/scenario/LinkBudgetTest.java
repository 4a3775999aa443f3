package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scale.Arrivals;
import dev.stillframe.simulator.scale.ProbeCalls;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinkBudgetTest {
    private static final int GROUPS = 44;
    private static final int FOLLOWER = 1;
    private static final long SECOND = 1_000_000;

    @Test
    void p11AVoterOfALargeClusterOpensLinksSlowlyAndThenServes() {
        var cluster = SimulatedCluster.start(new Topology(GROUPS, 3).withReadersApart(1), Limits.DEFAULTS, 1);
        var random = new SplittableRandom(1);
        var calls = new ProbeCalls(cluster.topology(), random);
        calls.deployOn(cluster);
        cluster.machine(cluster.topology().readers().getFirst()).kill();
        Set<Integer> peers = new HashSet<>();
        cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                if (machine.node() == FOLLOWER) {
                    peers.add(to);
                }
            }
        });
        List<Response> reads = new ArrayList<>();
        new Arrivals(cluster.timeline(), random, () -> 20, () -> cluster.submit(FOLLOWER, calls.read(null), reads::add))
                .start();

        cluster.timeline().runFor(SECOND);
        assertThat(peers).hasSizeLessThan(GROUPS * 3 / 4);

        cluster.timeline().runFor(6 * SECOND);
        reads.clear();
        cluster.timeline().runFor(SECOND);
        assertThat(reads).hasSizeGreaterThan(10).allMatch(Answer.class::isInstance);
    }
}
