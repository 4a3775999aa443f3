package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import org.junit.jupiter.api.Test;

class LeadersTest {
    private static final Topology TOPOLOGY = new Topology(2, 3);

    @Test
    void twoNodesThatKnowDifferentLeadersOfATermEndItOnceThoughTheirBulletinsCross() {
        Leaders one = knowing(1);
        Leaders other = knowing(2);

        for (int crossings = 0; crossings < 10; crossings++) {
            int leader = one.node(0);
            long term = one.term(0);
            one.learn(other.node(0), other.term(0));
            other.learn(leader, term);
        }

        assertThat(one.term(0)).isEqualTo(other.term(0)).isEqualTo(6);
    }

    private static Leaders knowing(int replica) {
        var leaders = new Leaders(new Settings(TOPOLOGY, 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20));
        leaders.learn(TOPOLOGY.node(0, replica), 5);
        return leaders;
    }
}
