package dev.stillframe.core.group.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SkewTest {
    @Test
    void aSmallStepBackKeepsWhatTheLastBlockHasTold() {
        Skew corrected = Skew.NONE.correctedTo(10_000_000, 10_200_000, 9_400_000);

        assertThat(corrected.timeAt(10_000_001)).isEqualTo(Skew.NONE.timeAt(10_000_000));
    }

    @Test
    void aFrameFromBeforeALeapShowsTheRightTimeEvenIfThatStepsBack() {
        Skew corrected = Skew.NONE.correctedTo(10_000_000, 90_000_000, 5_000_000);

        assertThat(corrected.timeAt(10_000_001)).isEqualTo(5_000_000);
    }
}
