package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ReplayTest {
    private static final Settings ALONE =
            new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 30);
    private static final int BLOCKS = 500;

    @Test
    void aSlowMachineSpreadsItsReplayOverManyTurns() throws IOException {
        SlowHost host = new SlowHost();
        Replica.format(host.disk());
        host.runToHeight(Replica.start(ALONE, host), BLOCKS);

        Replica restarted = Replica.start(ALONE, host);
        restarted.turn();

        assertThat(restarted.status().gauges().get("snapshots")).isBetween(2L, BLOCKS / 10L);
        host.runToHeight(restarted, BLOCKS + 1);
    }

    /** A millisecond passes between any two looks at its clock. */
    private static final class SlowHost extends LoneHost {
        SlowHost() {
            super(new MemoryDisk(), 0);
        }

        void runToHeight(Replica replica, long height) {
            runUntil(replica, () -> replica.status().height() >= height);
        }

        @Override
        public long monotonicMicros() {
            nowMicros += 1_000;
            return nowMicros;
        }
    }
}
