package dev.stillframe.core.runtime.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.host.StillHost;
import org.junit.jupiter.api.Test;

class ChoresTest {
    private final StillHost host = new StillHost();
    private final Timers timers = new Timers(host);
    private int runs;

    @Test
    void choresThatWereLeftOutGetATurnOfTheirOwn() {
        turnAfter(0, () -> {});
        long sleepMicros = turnAfter(1_000, () -> {});
        assertThat(runs).isEqualTo(1);
        assertThat(sleepMicros).isLessThan(150_000);

        turnAfter(sleepMicros, () -> {});
        assertThat(runs).isEqualTo(2);
    }

    @Test
    void aChoresWishOutlastsTheTurnsThatLeaveItOut() {
        turnAfter(0, () -> timers.wakeIn(3_000));

        assertThat(turnAfter(1_000, () -> {})).isEqualTo(2_000);
        turnAfter(2_000, () -> {});
        assertThat(runs).isEqualTo(2);
    }

    @Test
    void anEventBringsThemIntoTheNextTurn() {
        turnAfter(0, () -> {});
        timers.chores().want();
        turnAfter(1, () -> {});

        assertThat(runs).isEqualTo(2);
    }

    private long turnAfter(long micros, Runnable chore) {
        host.micros += micros;
        timers.beginTurn();
        timers.chores().beginTurn(true);
        timers.chores().run(() -> {
            runs++;
            chore.run();
        });
        return timers.untilNextTurn();
    }
}
