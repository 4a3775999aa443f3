package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.checkpoint.ManualHost;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.frame.Anchors.Bound;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * {@link View#vouchesFor} may pass only what the rules of {@link Choice} would. Each case breaks one rule and keeps the
 * rest, which a whole cluster seldom does. The node is of g0, beside g1, and stamps are in milliseconds.
 */
class VouchingTest {
    private static final long MS = 1_000;

    private static final class Clock extends ManualHost {
        Clock() {
            super(null, 1);
        }

        void pass(long millis) {
            nowMicros += millis * MS;
        }
    }

    private final Clock host = new Clock();
    private final Node node =
            Node.of(new Settings(new Topology(2, 1), 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20), host);
    private final Horizon horizon = new Horizon(node, new Leaders(node.settings()));
    private final Frames frames = new Frames(node, horizon);

    @Test
    void aStableFrameThatIsInOrderAndRecentIsVouchedFor() {
        Choice choice = begin(word(1_000, 2, 1_000, 0));
        View view = frames.view();

        assertThat(view.vouchesFor(choice.frame(), view.stableWords(), choice.since, groups(0, 1)))
                .isTrue();
        assertThat(choice.judge(groups(0, 1))).isEqualTo(Verdict.STAND);
    }

    @Test
    void aDoubtBeyondTheFrameIsNot() {
        assertOnlyOneGroupStands(word(1_200, 2, 1_000, 1_100));
    }

    @Test
    void aGroupThatHasLongNotHeardAnotherIsNot() {
        assertOnlyOneGroupStands(word(1_000, 2, 1_000, 0, new OrderReport.Lag(1, 100 * MS, 0)));
    }

    @Test
    void aGroupThatDoesNotKnowOfAnotherIsNot() {
        assertOnlyOneGroupStands(word(1_000, 1, 1_000, 0));
    }

    @Test
    void aGroupThatThisNodeDoesNotKnowOfIsNot() {
        assertThat(begin(word(1_000, 2, 1_000, 0)).judge(groups(0, 2))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aLiveGroupThatHasNoWordInTheFrameIsNot() {
        assertThat(vouchesAmong(groups(0, 1, 2), groups(0, 1))).isTrue();
        assertThat(vouchesAmong(groups(0, 1, 2), groups(0, 2))).isFalse();
    }

    @Test
    void aGroupThatHasBeenLeftOutIsNot() {
        assertThat(vouchesAmong(groups(0), groups(0))).isTrue();
        assertThat(vouchesAmong(groups(0), groups(0, 1))).isFalse();
    }

    @Test
    void aLaterFrameIsNot() {
        Choice choice = begin(word(1_200, 2, 1_000, 0));

        assertThat(choice.moveOn()).isTrue();

        assertThat(choice.judge(groups(0, 1))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void aGroupThatWasLastDatedBeforeTheStalenessLimitIsNot() {
        begin(word(1_000, 2, 1_000, 0));
        host.pass(3_000);
        anchor(1_000);

        assertThat(begin().judge(groups(0))).isEqualTo(Verdict.STAND);
        assertThat(begin().judge(groups(1))).isEqualTo(Verdict.WAIT);
    }

    /** For a stable frame that has the words of g0 and g1. */
    private static boolean vouchesAmong(Heights live, Heights touched) {
        OrderReport[] words = {word(1_000, 2, 1_000, 0), word(1_000, 2, 1_000, 0)};
        Bound[] dates = {Bound.NONE, Bound.NONE};
        long frame = 1_000 * MS;
        return new View(frame, words, words, frame, frame, live, 0, dates, dates, Bound.NONE, 0, 0, 0)
                .vouchesFor(frame, words, 0, touched);
    }

    private void assertOnlyOneGroupStands(OrderReport ofG0) {
        assertThat(begin(ofG0).judge(groups(0))).isEqualTo(Verdict.STAND);
        assertThat(begin().judge(groups(0, 1))).isEqualTo(Verdict.WAIT);
    }

    /** Both groups are dated by an anchor of just now, and g1 has no doubt. */
    private Choice begin(OrderReport ofG0) {
        host.pass(10_000);
        horizon.table.add(0, ofG0);
        horizon.table.add(1, word(1_000, 2, 1_000, 0));
        anchor(900);
        return begin();
    }

    private Choice begin() {
        Choice choice = frames.choose(0, false);
        frames.turn();
        assertThat(choice.begin()).isEqualTo(Verdict.RUN);
        assertThat(choice.frame()).isEqualTo(1_000 * MS);
        return choice;
    }

    private void anchor(long sealed) {
        horizon.anchor(sealed * MS, host.monotonicMicros());
    }

    private static OrderReport word(long sealed, int groups, long heard, long doubt, OrderReport.Lag... lags) {
        return new OrderReport(sealed * MS, 1, groups, heard * MS, doubt * MS, List.of(lags));
    }

    private static Heights groups(int... numbers) {
        Heights groups = new Heights(3);
        for (int number : numbers) {
            groups.add(number, 0);
        }
        return groups;
    }
}
