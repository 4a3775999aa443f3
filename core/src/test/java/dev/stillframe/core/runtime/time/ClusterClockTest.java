package dev.stillframe.core.runtime.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.host.StillHost;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
    private static final long START = 1_000_000_000;

    private final StillHost host = new StillHost();
    private final Timers timers = new Timers(host);
    private final ClusterClock clock = new ClusterClock(timers, new ClusterClock.Offset());

    ClusterClockTest() {
        clock.hear(START);
    }

    @Test
    void aTokenThatWasMadeDuringALongTurnPutsNoClockAhead() {
        timers.beginTurn();
        host.micros += 300_000;

        clock.hearToken(START + 250_000);

        assertThat(clock.now()).isGreaterThanOrEqualTo(START + 250_000);
        timers.beginTurn();
        assertThat(clock.now()).isEqualTo(START + 300_000);
    }

    @Test
    void aClockThatIsReallyAheadIsFollowed() {
        timers.beginTurn();
        host.micros += 300_000;

        clock.hearToken(START + 500_000);

        assertThat(clock.now()).isEqualTo(START + 500_000);
        timers.beginTurn();
        assertThat(clock.now()).isEqualTo(START + 500_000);
    }
}
