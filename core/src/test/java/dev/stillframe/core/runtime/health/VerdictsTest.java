package dev.stillframe.core.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerdictsTest {
    private static final long STEP_MICROS = 250_000;

    private final Verdicts verdicts = new Verdicts();
    private int minority = 3;
    private long now;

    @Test
    void nodesAreDemotedOneAtATime() {
        accuseFor(1, 1, 2);
        assertThat(doubted()).containsExactly(1);
        accuseFor(1, 1, 2);
        assertThat(doubted()).containsExactly(1, 2);
    }

    @Test
    void aFurtherOneThanAMinorityFreesTheOneThatHasBeenWellLongest() {
        minority = 2;
        for (int process = 0; process < 3; process++) {
            accuseFor(10, process);
        }
        assertThat(doubted()).containsExactly(1, 2);
        assertThat(verdicts.isIll(1)).isFalse();
        assertThat(verdicts.isIll(2)).isTrue();
    }

    @Test
    void eachRelapseDoublesTheTimeUntilItIsTrusted() {
        for (int seconds : List.of(60, 120, 240)) {
            accuseFor(5, 1);
            accuseFor(seconds - 1);
            assertThat(doubted()).containsExactly(1);
            accuseFor(2);
            assertThat(doubted()).isEmpty();
        }
    }

    @Test
    void troubleThatFollowsTheLeadMovesItEverMoreSeldom() {
        minority = 1;
        List<Long> seconds = new ArrayList<>();
        for (int leader = 0; now < 100_000_000; now += STEP_MICROS) {
            verdicts.review(List.of(leader), minority, now);
            if (verdicts.isIll(leader)) {
                seconds.add(now / 1_000_000);
                leader = (leader + 1) % 3;
            }
        }
        assertThat(seconds).containsExactly(0L, 1L, 5L, 21L, 85L);
    }

    @Test
    void nodesThatFallIllTogetherDoNotDelayTheNextDemotion() {
        accuseFor(3, 1, 2, 3);
        assertThat(doubted()).containsExactly(1, 2, 3);
        accuseFor(5);
        accuseFor(1, 4);
        assertThat(verdicts.isIll(4)).isTrue();
    }

    private void accuseFor(int seconds, Integer... accused) {
        for (long until = now + seconds * 1_000_000L; now < until; now += STEP_MICROS) {
            verdicts.review(List.of(accused), minority, now);
        }
    }

    private List<Integer> doubted() {
        return IntStream.range(0, 7).filter(verdicts::isDoubted).boxed().toList();
    }
}
