package dev.stillframe.server.lane;

import static dev.stillframe.server.lane.LanesInUse.REPORT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LanesInUseTest {
    private long nowNanos;
    private long compilingUntilMillis;
    private final LanesInUse inUse =
            new LanesInUse(32, new Compilers(() -> Math.min(nowNanos / 1_000_000, compilingUntilMillis), 0), 0);

    /** Spreads this many cores' work over the lanes in use. */
    private void work(double cores, int millis) {
        for (long end = nowNanos + millis * 1_000_000L; nowNanos < end; ) {
            nowNanos += REPORT_NANOS;
            int lanes = inUse.count();
            for (int lane = 0; lane < lanes; lane++) {
                inUse.report((long) (Math.min(1, cores / lanes) * REPORT_NANOS), REPORT_NANOS, nowNanos);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0.75, 1", "0.85, 2", "2.5, 4", "30, 32", "100, 32"})
    void itSettlesOnWhatTheLoadNeedsFromAboveAndFromBelow(double cores, int lanes) {
        work(cores, 2_000);
        assertThat(inUse.count()).isEqualTo(lanes);

        work(0, 2_000);
        work(cores, 2_000);
        assertThat(inUse.count()).isEqualTo(lanes);
    }

    @Test
    void aSurgeHasEveryLaneWithinATenthOfASecond() {
        work(0.5, 2_000);

        work(40, 100);

        assertThat(inUse.count()).isEqualTo(32);
    }

    @Test
    void aReadersFirstClientsFindHalfOfItsLanesInUse() {
        work(1.5, 2_000);
        inUse.expectClients(nowNanos);
        work(0.2, 7_000);
        assertThat(inUse.count()).isEqualTo(16);
        work(0.2, 2_000);
        assertThat(inUse.count()).isOne();
    }

    @Test
    void aPauseOfTheCollectorCallsInNobody() {
        work(0.6, 2_000);

        for (int pause = 0; pause < 5; pause++) {
            work(1, 20);
            assertThat(inUse.count()).isOne();
            work(0.6, 200);
        }
    }

    @Test
    void mostLanesStayOutUntilTheCompilersCatchUp() {
        compilingUntilMillis = 5_000;
        work(100, 5_000);
        assertThat(inUse.count()).isEqualTo(3);

        work(100, 1_200);
        assertThat(inUse.count()).isEqualTo(32);
    }

    @Test
    void compilersThatRestWithNoLoadHaveWarmedNothingAndThoseThatNeverRestAreNotWaitedFor() {
        work(0, 60_000);
        compilingUntilMillis = Long.MAX_VALUE;

        work(100, 5_000);
        assertThat(inUse.count()).isEqualTo(3);

        work(100, 12_000);
        assertThat(inUse.count()).isEqualTo(32);
    }

    @Test
    void oneFullLaneAmongEasyOnesCallsInNobody() {
        work(2, 2_000);
        for (int round = 0; round < 50; round++) {
            nowNanos += REPORT_NANOS;
            for (long busyNanos : new long[] {REPORT_NANOS, REPORT_NANOS / 2, REPORT_NANOS / 2}) {
                inUse.report(busyNanos, REPORT_NANOS, nowNanos);
            }
            assertThat(inUse.count()).isEqualTo(3);
        }
    }

    @Test
    void aShortLullMovesNobody() {
        work(2.5, 2_000);

        work(0, 400);

        assertThat(inUse.count()).isEqualTo(4);
    }
}
