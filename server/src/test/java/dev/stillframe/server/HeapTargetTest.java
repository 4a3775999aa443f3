package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTargetTest {
    private static final long MIB = 1 << 20;

    private final HeapTarget target = new HeapTarget(1);

    @Test
    void roomForGarbageGrowsOnlyALittleWithEachCollectionOrSecond() {
        long before = target.next(1000 * MIB, 0, 0, 0);

        assertThat(target.next(1000 * MIB, 256 * MIB, before, 0)).isEqualTo(before + 16 * MIB);
        assertThat(target.next(1000 * MIB, 256 * MIB, before, 2)).isEqualTo(before + 80 * MIB);
        assertThat(target.next(1000 * MIB, 256 * MIB, 2200 * MIB, 1000)).isEqualTo(before + (500 + 512) * MIB);
    }

    /** A surge would otherwise fill gigabytes of new pages before its first collection. */
    @Test
    void roomThatAnIdleHeapHasGivenBackMustBeEarnedAgain() {
        assertThat(target.next(8000 * MIB, 0, 10_000 * MIB, 0)).isEqualTo(10_000 * MIB);

        assertThat(target.next(8000 * MIB, 0, 8200 * MIB, 1000)).isEqualTo((8200 + 410 + 256) * MIB);
    }

    @Test
    void whatIsLiveGetsItsRoomAtOnceAndNoMore() {
        long before = target.next(100 * MIB, 0, 0, 0);

        assertThat(target.next(3100 * MIB, 0, 0, 1)).isEqualTo(before + 3000 * MIB);
    }

    @Test
    void pagesThatTheHeapHasAlreadyAreUsedAtOnceUpToAThirdOfWhatIsLive() {
        long least = target.next(4500 * MIB, 0, 0, 0);

        assertThat(target.next(4500 * MIB, 0, 5000 * MIB, 0)).isEqualTo(5000 * MIB);
        assertThat(target.next(4500 * MIB, 0, 9000 * MIB, 0)).isEqualTo(least + 1500 * MIB);
    }

    @Test
    void roomThatIsNoLongerWantedGoesAtOnce() {
        long idle = target.next(0, 0, 0, 0);
        assertThat(target.next(1000 * MIB, 256 * MIB, 2200 * MIB, 1000)).isGreaterThan(2200 * MIB);

        assertThat(target.next(0, 0, 0, 0)).isEqualTo(idle);
    }
}
