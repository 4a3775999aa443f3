package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.consensus.BatonModel.Design;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -DmoreStops=1} explores one more clean stop. See journal/clean-restarts.md. */
class BatonModelTest {
    @ParameterizedTest
    @CsvSource({"3, 4", "4, 2", "5, 2", "7, 2"})
    void noOrderOfEventsLosesAnEntry(int replicas, int stops) {
        var verdict = BatonModel.check(Design.BUILT, replicas, stops + Integer.getInteger("moreStops", 0));

        assertThat(verdict.loss()).isEmpty();
        assertThat(verdict.states()).isGreaterThan(1_000);
    }

    @Test
    void aBatonWithEachPeerLosesAnEntryEvenIfItCountsOnlyBesideItsGrantor() {
        assertThat(BatonModel.check(Design.COUNTED_ONLY_BESIDE_ITS_GRANTOR, 3, 1)
                        .loss())
                .containsExactly(
                        "a replica stops cleanly",
                        "a replica resumes on the disk of stop 1",
                        "a majority commits",
                        "a replica crashes",
                        "a replica resumes on the disk of stop 1",
                        "a majority without the newest entry elects");
    }

    @Test
    void aHolderOutsideAGroupOfThreeIsSafeOnlyIfItAloneHoldsOneBatonAtATime() {
        assertThat(BatonModel.check(Design.HELD_OUTSIDE, 3, 2).loss())
                .startsWith(
                        "a replica leaves its baton outside",
                        "a replica leaves its baton outside",
                        "all replicas elect together");
        assertThat(BatonModel.check(Design.ONE_HELD_OUTSIDE, 3, 3).loss()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BUILT")
    void eachRuleIsNeeded(Design without) {
        assertThat(BatonModel.check(without, 5, 2).loss()).isNotEmpty();
    }
}
