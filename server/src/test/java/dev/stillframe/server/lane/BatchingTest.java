package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest {
    @ParameterizedTest
    @CsvSource({
        "an idle lane, 0, 1000, 0",
        "a light load, 3000, 1000, 0",
        "a few clients that never pause, 50000, 16, 0",
        "more of them, 80000, 64, 100",
        "many clients, 5000, 200, 2000",
        "busier ones, 10000, 200, 1600",
        "a nearly full lane, 25000, 400, 1000"
    })
    void onlyABusyLaneWithManyClientsWaits(String load, long perSecond, int connections, long micros) {
        assertThat(Batching.periodNanos(perSecond, 1_000_000_000, connections, false))
                .as(load)
                .isEqualTo(micros * 1000);
    }

    @ParameterizedTest
    @CsvSource({
        "a light load, 800, 500, 0",
        "a few callers that never pause, 20000, 7, 0",
        "more of them, 40000, 64, 800",
        "a thin load from many, 2000, 100, 4000",
        "a nearly full lane, 12500, 400, 4000"
    })
    void sharedConnectionsHoldUpHalfOfTheirCallersAtMost(String load, long perSecond, int callers, long micros) {
        assertThat(Batching.sharedPeriodNanos(perSecond, 1_000_000_000, callers))
                .as(load)
                .isEqualTo(micros * 1000);
    }

    @ParameterizedTest
    @CsvSource({"1500, 0", "3000, 2000"})
    void oneOfSeveralLanesWaitsForAThinnerLoad(long perSecond, long micros) {
        assertThat(Batching.periodNanos(perSecond, 1_000_000_000, 1000, true)).isEqualTo(micros * 1000);
    }
}
