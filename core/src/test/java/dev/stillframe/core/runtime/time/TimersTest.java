package dev.stillframe.core.runtime.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.host.StillHost;
import org.junit.jupiter.api.Test;

class TimersTest {
    private final StillHost host = new StillHost();
    private final Timers timers = new Timers(host);

    @Test
    void theTimeFromAnEventToTheEndOfItsTurnIsWork() {
        passASecondAfter(timers::refresh);

        assertThat(timers.load().isSaturated()).isTrue();
    }

    @Test
    void theTimeFromAnOnlookersGlanceIsNot() {
        passASecondAfter(timers::glance);

        assertThat(timers.load().busyPercent()).isZero();
    }

    private void passASecondAfter(Runnable eachTurn) {
        for (int turn = 0; turn < 100; turn++) {
            eachTurn.run();
            host.micros += 10_000;
            timers.beginTurn();
            timers.untilNextTurn();
        }
    }
}
