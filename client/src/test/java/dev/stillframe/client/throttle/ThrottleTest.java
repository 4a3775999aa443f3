package dev.stillframe.client.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottleTest {
    private final Throttle throttle = new Throttle(0);
    private long nowNanos;

    /** Returns how many reads were sent. */
    private int second(int wanted, int capacity) {
        int sent = 0;
        double room = 0;
        for (int i = 0; i < wanted; i++) {
            nowNanos += 1_000_000_000 / wanted;
            room = Math.min(4, room + (double) capacity / wanted);
            if (throttle.admits(nowNanos)) {
                sent++;
                if (room < 1) {
                    throttle.refused(nowNanos);
                } else {
                    room--;
                }
            }
        }
        return sent;
    }

    @ParameterizedTest
    @CsvSource({
        "10000, 10000, 10000, 10000",
        "10000, 8500, 10000, 10000",
        "10000, 5000, 6200, 6400",
        "10000, 0, 40, 50",
        "30, 0, 30, 30"
    })
    void itSendsLittleMoreThanTheReaderTakes(int wanted, int capacity, int least, int most) {
        second(wanted, capacity);
        assertThat(second(wanted, capacity)).isBetween(least, most);
    }

    @Test
    void allAreSentATenthOfASecondAfterTheReaderHasRoomAgain() {
        second(10_000, 0);
        assertThat(second(10_000, 10_000)).isBetween(9_000, 9_999);
        assertThat(second(10_000, 10_000)).isEqualTo(10_000);
    }
}
