package dev.stillframe.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import org.junit.jupiter.api.Test;

/** P11. {@code stillframe simulate overload} plays every cause, at any size. */
class OverloadTest {
    @Test
    void theExcessOfASurgeIsRefusedAtOnce() {
        holds(new Topology(3, 3).withReadersApart(1), Cause.SURGE);
    }

    @Test
    void updatesGoOnWhileTheReadersArePaused() {
        holds(new Topology(6, 3).withReadersApart(1), Cause.PAUSED_READERS);
    }

    @Test
    void readersThatStartAgainUnderLoadTakeItBack() {
        holds(new Topology(3, 3).withReadersApart(1), Cause.LOST_READERS);
    }

    private static void holds(Topology topology, Cause cause) {
        OverloadReport report = OverloadRun.play(topology, 1, cause, 1);

        assertThat(report.violations()).as("%s", report).isEmpty();
    }
}
