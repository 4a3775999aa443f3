package dev.stillframe.core.reads.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class PayoffTest {
    private static final int CALLS_PER_REPORT = 256;
    private static final int CALLS = 1_000_000;
    private static final int LOSS = 1000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Gains gains = new Gains(new Payoff(CALLS_PER_REPORT), CALLS_PER_REPORT, () -> {});
    private final BitSet kept = new BitSet();
    private int unused = 1 << 20;

    @Test
    void aMethodWithFewArgumentsIsKeptFromTheStart() {
        assertThat(shareSought(() -> random.nextInt(8), 1000)).isEqualTo(1);
    }

    @Test
    void aMethodWithManyIsKeptOnceItsSampleRepays() {
        assertThat(shareSought(() -> random.nextInt(200_000), 1000)).isBetween(0.7, 0.95);
        assertThat(shareSought(() -> random.nextInt(200_000), 1000)).isEqualTo(1);
    }

    @Test
    void aMethodThatIsCheaperToRunIsLeftAlone() {
        assertThat(shareSought(() -> random.nextInt(8), -10)).isLessThan(0.01);
    }

    @Test
    void itFollowsTrafficThatChanges() {
        shareSought(() -> random.nextInt(8), 1000);
        assertThat(shareSought(() -> unused++, 1000)).isLessThan(0.05);
        shareSought(() -> random.nextInt(8), 1000);
        assertThat(gains.keepsAll()).isTrue();
    }

    @Test
    void oneCommonArgumentInTheSampleMisleadsOnlyBriefly() {
        assertThat(shareSought(() -> random.nextInt(10) == 0 ? 0 : unused++, 1000))
                .isLessThan(0.05);
    }

    private double shareSought(IntSupplier arguments, long gainIfFound) {
        int sought = 0;
        for (int call = 0; call < CALLS; call++) {
            int argument = arguments.getAsInt();
            if (gains.countCall() && gains.wants(argument, false)) {
                sought++;
                if (kept.get(argument)) {
                    gains.found(gainIfFound);
                } else {
                    gains.missed(LOSS, gainIfFound);
                    kept.set(argument);
                }
            }
        }
        return (double) sought / CALLS;
    }
}
