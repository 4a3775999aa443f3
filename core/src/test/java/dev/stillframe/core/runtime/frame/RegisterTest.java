package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Nodes 2, 3 and 4 are the timekeepers. */
class RegisterTest {
    private static final long NO_RESULT = -1;

    private final Bench bench = new Bench(5);
    private final Era era = bench.eraOf(1, 2, 3, 4);

    @Test
    void aRoundReturnsWhatAnotherMajorityHasStored() {
        assertThat(round(0, 100, 4)).isEqualTo(100);
        assertThat(round(1, 0, 2)).isEqualTo(100);
    }

    @Test
    void whatOnlyAMinorityHoldsIsNotStored() {
        assertThat(round(0, 100, 3, 4)).isEqualTo(NO_RESULT);

        assertThat(round(1, 40, 4)).isEqualTo(100);
        assertThat(bench.get(1).horizon.eras.stored()).isEqualTo(40);
    }

    @Test
    void aTimekeeperThatHasRestartedDoesNotCount() {
        round(0, 100, 4);
        bench.restart(3);

        assertThat(round(1, 0, 2)).isEqualTo(NO_RESULT);
    }

    @Test
    void whatIsStoredInOneEraIsNotInAnother() {
        round(0, 100);
        Eras eras = bench.get(0).horizon.eras;
        eras.hear(bench.eraOf(2, 1), 0);
        eras.hear(era, 100);

        assertThat(eras.stored()).isZero();
    }

    @Test
    void aSharedRoundServesItsAskerWhoGoesOnWithoutAHubThatIsSilent() {
        bench.get(0).horizon.register().shareThrough(1);
        assertThat(round(0, 100)).isEqualTo(100);
        assertThat(bench.get(1).horizon.eras.stored()).isEqualTo(100);

        assertThat(round(0, 200, 1)).isEqualTo(NO_RESULT);
        bench.get(0).pass(5);
        bench.deliver(1);
        assertThat(bench.get(0).horizon.eras.stored()).isEqualTo(200);
    }

    private long round(int node, long stamp, int... absent) {
        long[] result = {NO_RESULT};
        bench.get(node).horizon.register().raise(era, stamp, (_, most) -> result[0] = most);
        bench.deliver(absent);
        return result[0];
    }
}
