package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PaceTest {
    private long nowMs;
    private final Pace pace = new Pace(() -> nowMs * 1_000_000);

    private long spendAll() {
        return IntStream.range(0, 10_000).filter(_ -> pace.spend()).count();
    }

    @Test
    void extraAttemptsAreATenthOfTheAnswersAndAFewEachSecond() {
        assertThat(spendAll()).isEqualTo(100);
        IntStream.range(0, 505).forEach(_ -> pace.answered());
        assertThat(spendAll()).isEqualTo(50);
        nowMs += 1_000;
        assertThat(spendAll()).isEqualTo(20);
    }
}
