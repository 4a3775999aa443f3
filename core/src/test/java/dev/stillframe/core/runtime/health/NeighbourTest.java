package dev.stillframe.core.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NeighbourTest {
    private static final long TRIP_MICROS = 120_000;

    private final Neighbour neighbour = new Neighbour(1);
    private long now;
    private int usualStallMicros;

    @Test
    void itIsSuspectedAtItsSecondLateEchoAndForTwoSeconds() {
        assertThat(isSuspectedAfterLateEcho(100, 0)).isFalse();
        assertThat(isSuspectedAfterLateEcho(100, 0)).isTrue();
        assertThat(neighbour.isSuspected(now + 2_000_000)).isFalse();
    }

    @Test
    void orAtItsFirstIfThatIsVeryLate() {
        neighbour.pinged(-TRIP_MICROS);
        neighbour.receive(new Ping(Ping.Kind.ECHO, -TRIP_MICROS, 0, 0, List.of()), TRIP_MICROS);
        neighbour.judge(Health.SLOW_MICROS, 0, TRIP_MICROS);
        assertThat(neighbour.isSuspected(TRIP_MICROS)).isTrue();
    }

    @Test
    void notIfItsOwnThreadStoodStill() {
        isSuspectedAfterLateEcho(100, 150_000);
        assertThat(isSuspectedAfterLateEcho(100, 150_000)).isFalse();
    }

    @Test
    void norIfItsLinkWasFull() {
        isSuspectedAfterLateEcho(4 << 20, 0);
        assertThat(isSuspectedAfterLateEcho(4 << 20, 0)).isFalse();
    }

    @Test
    void neitherRareStallsNorALeadersTrafficExcuseALagThatEveryEchoHas() {
        usualStallMicros = 10_000;
        assertThat(isSuspectedAfterFiveLateEchoes(800_000)).isTrue();
    }

    @Test
    void butConstantStallsDo() {
        usualStallMicros = 60_000;
        assertThat(isSuspectedAfterFiveLateEchoes(100)).isFalse();
    }

    @Test
    void andSoDoesAFullLink() {
        assertThat(isSuspectedAfterFiveLateEchoes(4 << 20)).isFalse();
    }

    @Test
    void norIfItIsOnlySilent() {
        for (; now < 5 * TRIP_MICROS; now += TRIP_MICROS) {
            neighbour.pinged(now);
            neighbour.judge(Health.SLOW_MICROS, 0, now);
        }
        assertThat(neighbour.isSuspected(now)).isFalse();
        assertThat(neighbour.tripMicros(now)).isEqualTo(now);
    }

    @Test
    void norForThePingsThatWereSentWhileItWasDown() {
        neighbour.linkDown();
        for (; now < 5 * TRIP_MICROS; now += TRIP_MICROS) {
            neighbour.pinged(now);
            neighbour.heard(100, now);
            neighbour.judge(Health.SLOW_MICROS, 0, now);
        }

        assertThat(neighbour.isSuspected(now)).isFalse();
        isSuspectedAfterLateEcho(100, 0);
        assertThat(isSuspectedAfterLateEcho(100, 0))
                .as("once it has said how it stalls")
                .isTrue();
    }

    private boolean isSuspectedAfterFiveLateEchoes(int bytes) {
        for (int echoes = 0; echoes < 4; echoes++) {
            assertThat(isSuspectedAfterLateEcho(bytes, 60_000)).isFalse();
        }
        return isSuspectedAfterLateEcho(bytes, 60_000);
    }

    private boolean isSuspectedAfterLateEcho(int bytes, int stalledMicros) {
        neighbour.pinged(now);
        var echo = new Ping(Ping.Kind.ECHO, now, stalledMicros, usualStallMicros, List.of());
        now += TRIP_MICROS;
        neighbour.heard(bytes, now);
        neighbour.receive(echo, now);
        neighbour.judge(Health.SLOW_MICROS, 0, now);
        return neighbour.isSuspected(now);
    }
}
