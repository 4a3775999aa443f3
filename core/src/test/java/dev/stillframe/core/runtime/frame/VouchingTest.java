package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.call.Heights;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Which frames a read may take. Each case breaks one rule and keeps the rest, which a whole cluster seldom does. The node is
 * of g0, beside g1 and g2, and stamps are in milliseconds.
 */
class VouchingTest {
    private static final long MS = 1_000;
    private static final long ERA = 1;
    private static final long OTHER_ERA = 2;

    private final Bench.Run process = new Bench(3).get(0);
    private final Horizon horizon = process.horizon;
    private final Frames frames = new Frames(process.node, horizon);

    /** All groups have vouched for the frame 1,000, and this node has an anchor from just before that. */
    @BeforeEach
    void hearAll() {
        process.pass(10_000);
        IntStream.range(0, 3).forEach(group -> attestation(group, ERA, 500, 1_000));
        anchor(ERA, 900);
    }

    @Test
    void aFrameThatOneErasWordsCoverStands() {
        Choice choice = begin(1_000);

        assertThat(choice.frame()).isEqualTo(1_000 * MS);
        assertThat(choice.judge(groups(0, 1, 2))).isEqualTo(Verdict.STAND);
    }

    @Test
    void aGroupThatThisNodeDoesNotKnowOfDoesNot() {
        assertThat(begin(0).judge(groups(0, 3))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void wordsOfTwoErasDoNotCombine() {
        process.pass(3_000);
        attestation(0, ERA, 500, 4_000);
        attestation(1, OTHER_ERA, 1_500, 4_000);
        anchor(ERA, 3_900);
        anchor(OTHER_ERA, 3_900);

        assertThat(begin(0).judge(groups(1))).isEqualTo(Verdict.STAND);
        assertThat(begin(0).judge(groups(0, 1))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void groupsThatAreAloneDoNotCombine() {
        attestation(0, Era.ALONE, 1_001, 2_000);
        attestation(1, Era.ALONE, 1_001, 2_000);

        assertThat(frames.orders(2_000 * MS, groups(0, 1))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aFrameBetweenTwoSpellsIsNeverInOrder() {
        attestation(0, ERA, 500, 2_000);
        attestation(1, ERA, 1_500, 2_000);

        assertThat(frames.orders(1_000 * MS, groups(0, 1))).isEqualTo(Verdict.STAND);
        assertThat(frames.orders(1_200 * MS, groups(0, 1))).isEqualTo(Verdict.RUN);
        assertThat(frames.orders(1_500 * MS, groups(0, 1))).isEqualTo(Verdict.STAND);
        assertThat(frames.orders(2_001 * MS, groups(0, 1))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aReadStepsDownToTheFrameOfALateGroup() {
        attestation(0, ERA, 500, 3_000);
        attestation(1, ERA, 500, 3_000);
        Choice choice = begin(0);
        assertThat(choice.frame()).isEqualTo(3_000 * MS);

        assertThat(choice.judge(groups(0, 2))).isEqualTo(Verdict.RUN);
        assertThat(choice.frame()).isEqualTo(1_000 * MS);
        assertThat(choice.judge(groups(0, 2))).isEqualTo(Verdict.STAND);
    }

    @Test
    void aStreamThatOmitsItsTokenNeverStepsBelowIt() {
        attestation(0, ERA, 500, 3_000);
        attestation(1, ERA, 500, 3_000);
        Choice choice = frames.chooseLasting(0, false);

        assertThat(choice.beginsFrom(2_000 * MS)).isTrue();
        assertThat(choice.judge(groups(0, 2))).isEqualTo(Verdict.WAIT);
        assertThat(frames.chooseLasting(0, false).beginsFrom(3_001 * MS)).isFalse();
    }

    @Test
    void aFreshReadNeedsAFrameStrictlyAboveARoundOfItsEra() {
        process.pass(1);
        Choice choice = frames.choose(0, true);
        anchor(OTHER_ERA, 900);
        anchor(ERA, 1_000);
        assertThat(choice.begin()).isEqualTo(Verdict.WAIT);
        assertThat(choice.guess(frames.view())).isEqualTo(Verdict.RUN);
        assertThat(choice.judge(groups(1))).isEqualTo(Verdict.WAIT);

        attestation(1, ERA, 500, 1_005);
        assertThat(choice.judge(groups(1))).isEqualTo(Verdict.STAND);
    }

    @Test
    void aTokenThatSomeGroupHasNotVouchedForMakesAReadFresh() {
        attestation(0, ERA, 500, 3_000);
        attestation(1, ERA, 500, 3_000);
        anchor(ERA, 2_900);
        process.pass(1);
        Choice choice = frames.choose(2_000 * MS, false);
        assertThat(choice.begin()).isEqualTo(Verdict.WAIT);
        assertThat(choice.guess(frames.view())).isEqualTo(Verdict.RUN);
        assertThat(choice.judge(groups(0, 1))).isEqualTo(Verdict.WAIT);

        anchor(ERA, 2_950);
        assertThat(choice.judge(groups(0, 1))).isEqualTo(Verdict.STAND);
    }

    @Test
    void soDoesOneThatALeaderWithAnotherListOfGroupsHasVouchedFor() {
        attestation(0, ERA, 500, 2_000);
        attestation(1, ERA, 500, 2_000);
        horizon.table.add(2, new Attestation(ERA, 500 * MS, 2_000 * MS, 4, 2_000 * MS, null));
        process.pass(1);
        frames.turn();

        assertThat(frames.choose(2_000 * MS, false).begin()).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aLateGroupsPledgeVouchesForTokensAsFarAsItReaches() {
        leaveBehind(ERA, 500, 3);
        assertThat(begin(2_250).judge(groups(0, 1))).isEqualTo(Verdict.STAND);
        assertThat(begin(2_250).judge(groups(0, 2))).isEqualTo(Verdict.WAIT);
        assertThat(frames.choose(2_251 * MS, false).begin()).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aPledgeToAnotherEraDoesNot() {
        leaveBehind(OTHER_ERA, 500, 3);
        assertThat(frames.choose(2_100 * MS, false).begin()).isEqualTo(Verdict.WAIT);
    }

    @Test
    void norDoesOneWithAnotherListOfGroups() {
        leaveBehind(ERA, 500, 4);
        assertThat(frames.choose(2_100 * MS, false).begin()).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aYoungSpellPledgesNothing() {
        leaveBehind(ERA, 1_500, 3);
        assertThat(frames.choose(2_100 * MS, false).begin()).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aTokenFromBeforeAGroupReturnedNeedsAFrameFromAfterThat() {
        frames.followed(0, 1_300 * MS);
        attestation(0, ERA, 500, 2_000);
        attestation(1, ERA, 500, 2_000);
        attestation(2, ERA, 1_500, 2_000);
        process.pass(1);
        Choice choice = frames.choose(1_200 * MS, false);
        assertThat(choice.begin()).isEqualTo(Verdict.WAIT);
        assertThat(choice.guess(frames.view())).isEqualTo(Verdict.RUN);

        assertThat(choice.judge(groups(0))).isEqualTo(Verdict.RUN);
        assertThat(choice.frame()).isEqualTo(1_500 * MS);
    }

    @Test
    void pastTheStalenessLimitOnlyAGroupThatHasDatedItselfStands() {
        process.pass(3_000);
        horizon.anchor(1_000 * MS, process.monotonicMicros());
        frames.turn();

        assertThat(begin(0).judge(groups(0))).isEqualTo(Verdict.STAND);
        assertThat(begin(0).judge(groups(1))).isEqualTo(Verdict.WAIT);
    }

    /** Another group leaps ahead, so that this node no longer knows of the time before as steady. */
    @Test
    void aGuessedFrameThatProvesToBeItsGroupsLastRunsOnlyOnceMore() {
        attestation(0, ERA, 500, 1_100);
        horizon.table.seal(1, 2_300 * MS);
        process.pass(1);
        Choice choice = frames.choose(0, true);
        process.pass(1);
        horizon.anchor(1_100 * MS, process.monotonicMicros());
        frames.turn();
        assertThat(choice.begin()).isEqualTo(Verdict.WAIT);
        assertThat(choice.guess(frames.view())).isEqualTo(Verdict.RUN);
        assertThat(List.of(choice.judge(groups(0)), choice.judge(groups(0)))).endsWith(Verdict.STAND);
        assertThat(choice.frame()).isEqualTo(1_100 * MS);
    }

    /** The last attestation of g2 ends at 2,000 and names 2,250, while the others go on. */
    private void leaveBehind(long era, long low, int groups) {
        horizon.table.add(2, new Attestation(era, low * MS, 2_000 * MS, groups, 2_250 * MS, null));
        attestation(0, ERA, 500, 3_000);
        attestation(1, ERA, 500, 3_000);
        anchor(ERA, 2_900);
        process.pass(1);
    }

    private Choice begin(long token) {
        Choice choice = frames.choose(token * MS, false);
        assertThat(choice.begin()).isEqualTo(Verdict.RUN);
        return choice;
    }

    private void anchor(long era, long stored) {
        process.pass(1);
        horizon.anchors = horizon.anchors.withEra(era, stored * MS, process.monotonicMicros());
        frames.turn();
    }

    private void attestation(int group, long era, long low, long high) {
        horizon.table.add(group, new Attestation(era, low * MS, high * MS, 3, high * MS, null));
        frames.turn();
    }

    private static Heights groups(int... numbers) {
        Heights groups = new Heights(3);
        for (int number : numbers) {
            groups.add(number, 0);
        }
        return groups;
    }
}
