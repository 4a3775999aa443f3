package dev.stillframe.core.updates.lead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.updates.block.Identity;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AnsweredTest {
    private static final long EXPIRES = 1_000_000;

    @Test
    void itHoldsExactlyTheNumbersThatWereAdded() {
        var random = new SplittableRandom(1);
        var answered = new Answered();
        Set<Long> added = new HashSet<>();
        long[] firsts = {-5_000, Long.MAX_VALUE - 5_000, random.nextLong(), random.nextLong()};
        for (long first : firsts) {
            for (int i = 0; i < 10_000; i++) {
                if (first + i == 0 || random.nextInt(12) == 0) {
                    added.add(first + i);
                    answered.add(new Identity.Attempt(EXPIRES, first + i));
                }
            }
        }

        for (long first : firsts) {
            for (int i = -100; i < 10_100; i++) {
                assertThat(answered.contains(new Identity.Attempt(EXPIRES, first + i)))
                        .isEqualTo(added.contains(first + i));
            }
        }
        assertThat(answered.forget(EXPIRES)).isEqualTo(EXPIRES);
        assertThat(answered.contains(new Identity.Attempt(EXPIRES, 0))).isFalse();
    }
}
