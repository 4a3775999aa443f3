package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A voter on two cores, second by second. */
class HeadroomTest {
    private static final long SECOND = 1_000_000_000;

    private final Headroom headroom = new Headroom(2, 0);
    private long nowNanos;
    private long cpuNanos;
    private long height;

    @Test
    void aBusyVoterIsReadyOnceItHasCoresToSpareAndStaysSo() {
        run(3, 1.9, 100, false);
        run(10, 1.9, 100, true);
        assertThat(headroom.isLacking()).isTrue();

        run(1, 1.0, 100, true);
        assertThat(headroom.isLacking()).isFalse();
        run(3, 1.9, 100, true);
        assertThat(headroom.isLacking()).isFalse();
    }

    @Test
    void aVoterInAQuietClusterNeverWaits() {
        run(3, 2.0, 4, false);
        assertThat(headroom.isLacking()).isFalse();
    }

    @Test
    void aVoterThatNeverHasCoresToSpareWaitsForThirtySeconds() {
        run(3, 1.9, 100, false);
        run(29, 1.9, 100, true);
        assertThat(headroom.isLacking()).isTrue();
        run(1, 1.9, 100, true);
        assertThat(headroom.isLacking()).isFalse();
    }

    private void run(int seconds, double cores, int blocksPerSecond, boolean caughtUp) {
        for (int i = 0; i < seconds; i++) {
            nowNanos += SECOND;
            cpuNanos += (long) (cores * SECOND);
            height += blocksPerSecond;
            headroom.sample(cpuNanos, height, caughtUp, nowNanos);
        }
    }
}
