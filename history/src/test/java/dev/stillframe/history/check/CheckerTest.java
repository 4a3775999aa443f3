package dev.stillframe.history.check;

import static dev.stillframe.history.check.Story.entry;
import static dev.stillframe.history.check.Story.span;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.history.Circumstance.Calm;
import dev.stillframe.history.Circumstance.ClockGain;
import dev.stillframe.history.Circumstance.Freeze;
import dev.stillframe.history.Circumstance.Overwork;
import dev.stillframe.history.Circumstance.Suspension;
import dev.stillframe.history.probe.Argument.Append;
import dev.stillframe.history.probe.Argument.Put;
import dev.stillframe.history.probe.Argument.Recording;
import dev.stillframe.history.probe.Argument.Relay;
import dev.stillframe.history.probe.Argument.Walk;
import dev.stillframe.history.probe.Step;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts from one acknowledged put, shows a history that is right, and then one that is just wrong. */
class CheckerTest {
    private static final Put PUT = new Put("a", "1");
    private static final Append APPEND = new Append("b", "x");
    private static final Walk READ = new Walk(List.of("a"), null, List.of());
    private static final String SEEN = "{'values':{'a':'1'},'calls':[]}";
    private static final String UNSEEN = "{'values':{'a':null},'calls':[]}";

    private final Story story = new Story();

    @BeforeEach
    void putIsAcknowledged() {
        story.block("g0", 10);
        story.block("g1", 10);
        story.block("g0", 50, entry("cell-0", PUT));
        story.call("cell-0", PUT, 0, 100).answer(50, "'g0':2", "null");
    }

    private static Step step(String cell, Step... calls) {
        return new Step(cell, List.of("a"), null, List.of(calls));
    }

    private void holds() {
        assertThat(story.check().violations()).isEmpty();
    }

    private void breaks(Rule rule) {
        assertThat(story.broken()).containsExactly(rule);
    }

    @Test
    void anUpdateLeftInDoubtObeysTheTokenOfNoEqualAttempt() {
        story.block("g1", 80);
        story.call("cell-0", READ, 110, 120).answer(70, "'g0':3", SEEN);
        story.call("cell-0", READ, 130, 140).answer(75, "'g0':3", SEEN);
        story.call("cell-0", APPEND, 200, 300).token("t75").fail("outcome_unknown");
        story.block("g0", 60, entry("cell-0", APPEND, ",'result':'x'"));
        story.block("g0", 80);
        breaks(Rule.CAUSE_BEFORE_EFFECT);
        story.call("cell-0", APPEND, 200, 300).token("t70").fail("outcome_unknown");
        breaks(Rule.CAUSE_BEFORE_EFFECT);
        story.call("cell-0", APPEND, 200, 300).token("t50").fail("outcome_unknown");
        holds();
    }

    @Test
    void anAcknowledgedUpdateIsLost() {
        story.call("cell-0", APPEND, 200, 300).fail("outcome_unknown");
        holds();
        story.call("cell-0", APPEND, 400, 500).answer(60, "'g0':3", "'x'");
        story.block("g0", 60);
        breaks(Rule.ACKNOWLEDGED_IS_LOGGED);
    }

    @Test
    void anUpdateThatFailedForCertainTakesEffect() {
        var attempt = story.call("cell-0", APPEND, 200, 300);
        story.block("g0", 60, entry("cell-0", APPEND, ",'result':'x'"));
        attempt.fail("outcome_unknown");
        holds();
        attempt.fail("unavailable");
        breaks(Rule.LOGGED_WAS_SENT);
    }

    @Test
    void oneAttemptWithoutAKeyRunsTwice() {
        story.block("g0", 60, entry("cell-0", PUT));
        breaks(Rule.LOGGED_WAS_SENT);
    }

    @Test
    void aKeyRunsTwice() {
        story.block("g0", 60, entry("cell-0", APPEND, ",'key':'k','result':'x'"));
        story.call("cell-0", APPEND, 200, 300).key("k").fail("outcome_unknown");
        story.call("cell-0", APPEND, 400, 500).key("k").answer(60, "'g0':3", "'x'");
        holds();
        story.block("g0", 70, entry("cell-0", APPEND, ",'key':'k','result':'xx'"));
        breaks(Rule.KEY_RUNS_ONCE);
    }

    @Test
    void aLogHasAGap() {
        story.block("g1", 20);
        story.block("g1", 30);
        holds();
        story.blocks.removeIf(block -> block.stamp() == 20);
        breaks(Rule.LOG_IS_WHOLE);
    }

    @Test
    void anUpdateComputesTheWrongResult() {
        story.block("g0", 60, entry("cell-0", APPEND, ",'result':'xx'"));
        story.call("cell-0", APPEND, 200, 300).answer(60, "'g0':3", "'xx'");
        breaks(Rule.UPDATE_MATCHES_CODE);
    }

    @Test
    void aReadMixesTwoFrames() {
        story.block("g1", 60);
        var read = story.call("cell-1", step("cell-1", step("cell-0")).walk(), 200, 210);
        read.answer(50, "'g0':2,'g1':1", "{'values':{'a':null},'calls':[" + SEEN + "]}");
        holds();
        read.answer(50, "'g0':2,'g1':1", "{'values':{'a':null},'calls':[" + UNSEEN + "]}");
        breaks(Rule.READ_MATCHES_FRAME);
        read.answer(50, "'g0':2,'g1':2", "{'values':{'a':null},'calls':[" + SEEN + "]}");
        breaks(Rule.HEIGHTS_MATCH_FRAME);
        read.answer(50, "'g1':1", "{'values':{'a':null},'calls':[" + SEEN + "]}");
        breaks(Rule.HEIGHTS_MATCH_FRAME);
    }

    @Test
    void aReadUsesAFrameThatWasNeverSealed() {
        story.call("cell-0", READ, 200, 210).answer(51, "'g0':2", SEEN);
        breaks(Rule.HEIGHTS_MATCH_FRAME);
    }

    @Test
    void aReadIsOlderThanItsTokenOrTakesAForgedOne() {
        var read = story.call("cell-0", READ, 200, 210);
        read.answer(40, "'g0':1", UNSEEN);
        holds();
        read.token("t50");
        breaks(Rule.TOKEN_IS_HONOURED);
        read.token("forged");
        breaks(Rule.TOKEN_IS_HONOURED);
        read.fail("bad_token");
        holds();
    }

    @Test
    void aRejectionHasNoTokenOrIsOlderThanTheCallers() {
        var read = story.call("cell-0", step("cell-0", step(Step.NOWHERE)).walk(), 200, 210)
                .token("t50");
        read.reject(50, "'g0':2");
        holds();
        read.reject(40, "'g0':1");
        assertThat(story.broken()).contains(Rule.TOKEN_IS_HONOURED);
        read.fail("rejected");
        breaks(Rule.HEIGHTS_MATCH_FRAME);
    }

    @Test
    void aFreshReadMissesAnUpdate() {
        story.call("cell-0", READ, 99, 210).fresh().answer(40, "'g0':1", UNSEEN);
        holds();
        story.call("cell-0", READ, 101, 210).fresh().answer(40, "'g0':1", UNSEEN);
        breaks(Rule.FRESH_IS_FRESH);
    }

    @Test
    void aReadIsTooStale() {
        story.call("cell-0", READ, 2_099, 2_110).answer(40, "'g0':1", UNSEEN);
        holds();
        story.call("cell-0", READ, 2_101, 2_110).answer(40, "'g0':1", UNSEEN);
        breaks(Rule.STALENESS_LIMIT);
    }

    @Test
    void aReadShowsTheSecondOfTwoUpdatesWithoutTheFirst() {
        secondPutIsStampedEarlier();
        holds();
        var read = story.call("cell-1", step("cell-1", step("cell-0")).walk(), 400, 410);
        read.answer(30, "'g0':1,'g1':1", "{'values':{'a':null},'calls':[" + UNSEEN + "]}");
        holds();
        read.answer(40, "'g0':1,'g1':2", "{'values':{'a':'1'},'calls':[" + UNSEEN + "]}");
        breaks(Rule.REAL_TIME_ORDER);
    }

    @Test
    void aTokenFromTheSecondOfTwoUpdatesIsShownAStateWithoutTheFirst() {
        secondPutIsStampedEarlier();
        var read = story.call("cell-0", READ, 400, 410);
        read.answer(40, "'g0':1", UNSEEN);
        holds();
        read.token("t40");
        breaks(Rule.REAL_TIME_ORDER);
    }

    @Test
    void whatATokenHasSeenPassesToTheNextToken() {
        secondPutIsStampedEarlier();
        story.block("g1", 60);
        story.call("cell-1", READ, 310, 320).answer(45, "'g1':2", SEEN);
        story.call("cell-0", READ, 400, 410).token("t45").answer(47, "'g0':1", UNSEEN);
        breaks(Rule.REAL_TIME_ORDER);
    }

    @Test
    void anUpdateReadsAStateWithoutOneThatWasAcknowledgedBeforeIt() {
        Recording recording = new Recording("a", step("cell-0"), false);
        story.block(
                "g1", 60, entry("cell-1", recording, ",'read_frame':'40','read_heights':{'g0':1},'result':" + UNSEEN));
        story.call("cell-1", recording, 200, 300).fail("outcome_unknown");
        breaks(Rule.REAL_TIME_ORDER);
    }

    @Test
    void ofTwoEqualUpdatesInDoubtOnlyOneSentEarlyMayReadEarly() {
        Recording recording = new Recording("a", step("cell-0"), false);
        String early = entry("cell-1", recording, ",'read_frame':'40','read_heights':{'g0':1},'result':" + UNSEEN);
        story.block("g0", 70);
        story.block(
                "g1", 60, entry("cell-1", recording, ",'read_frame':'55','read_heights':{'g0':2},'result':" + SEEN));
        story.block("g1", 80, early);
        story.call("cell-1", recording, 50, 300).fail("outcome_unknown");
        story.call("cell-1", recording, 200, 300).fail("outcome_unknown");
        holds();
        story.block("g1", 90, early);
        story.call("cell-1", recording, 210, 300).fail("outcome_unknown");
        breaks(Rule.REAL_TIME_ORDER);
    }

    @Test
    void aSuspensionExcusesOnlyStalenessAndOnlyJustAfterIt() {
        var read = story.call("cell-0", READ, 5_000, 5_010);
        read.answer(40, "'g0':1", UNSEEN);
        story.circumstances.add(new Suspension(Set.of("g0-r0"), span(0, 2_999)));
        story.circumstances.add(new Suspension(Set.of("g0-r0"), span(4_000, 6_000)));
        breaks(Rule.STALENESS_LIMIT);
        story.circumstances.add(new Suspension(Set.of("g0-r0"), span(0, 3_001)));
        holds();
        assertThat(story.check().excused()).extracting(Violation::rule).containsExactly(Rule.STALENESS_LIMIT);
        read.fresh();
        breaks(Rule.FRESH_IS_FRESH);
    }

    @Test
    void aSuspensionExcusesOnlyItsOwnNodesAndOnlyByItsLength() {
        story.call("cell-0", READ, 5_000, 5_010).answer(40, "'g0':1", UNSEEN);
        story.circumstances.add(new Suspension(Set.of("g0-r1"), span(0, 4_000)));
        story.circumstances.add(new Suspension(Set.of("g0-r0"), span(3_000, 4_000)));
        breaks(Rule.STALENESS_LIMIT);
        story.circumstances.add(new Suspension(Set.of("g0-r0"), span(500, 2_500)));
        holds();
    }

    @Test
    void aShortDeadlineExcusesOnlyACallThatRanOutOfIt() {
        story.circumstances.add(new Calm(Set.of("g0"), Set.of("g0-r0"), span(100, 1_000)));
        story.call("cell-0", READ, 200, 290).within(100).fail("unavailable");
        holds();
        story.call("cell-0", READ, 400, 410).within(100).fail("unavailable");
        story.circumstances.add(new ClockGain(span(399, 399)));
        breaks(Rule.CALM_GROUPS_SERVE);
        story.circumstances.add(new ClockGain(span(405, 405)));
        holds();
    }

    @Test
    void aKeyIsRefusedOnlyOnceAnotherCallMayHoldIt() {
        story.call("cell-1", APPEND, 200, 210).key("shared").fail("bad_request");
        story.call("cell-1", PUT, 100, 110).key("shared").fail("unavailable");
        story.call("cell-1", PUT, 300, 310).key("shared").fail("outcome_unknown");
        breaks(Rule.REFUSED_WHOLE);
        story.call("cell-1", PUT, 150, 160).key("shared").fail("outcome_unknown");
        holds();
    }

    @Test
    void anUpdateIsNoLaterThanItsToken() {
        story.block("g1", 50, entry("cell-1", PUT));
        story.call("cell-1", PUT, 200, 300).token("t50").answer(50, "'g1':2", "null");
        breaks(Rule.CAUSE_BEFORE_EFFECT);
    }

    @Test
    void aMessageIsLostOrHandledTwice() {
        String handler = relay("1", 60);
        breaks(Rule.RECOVERS);
        story.block("g1", 70, handler);
        holds();
        story.block("g1", 80, handler);
        breaks(Rule.MESSAGES_IN_ORDER);
    }

    @Test
    void messagesPassEachOther() {
        String first = relay("1", 60);
        String second = relay("2", 70);
        story.block("g1", 80, second, first);
        assertThat(story.broken()).contains(Rule.MESSAGES_IN_ORDER);
    }

    @Test
    void aMessageIsHandledInTheFrameOfItsSending() {
        story.block("g1", 60, relay("1", 60));
        breaks(Rule.CAUSE_BEFORE_EFFECT);
    }

    @Test
    void aGuardedUpdateOverlooksAWriteSinceItsFrame() {
        story.block("g1", 45);
        recordAtFrame40(false, 60);
        holds();
        recordAtFrame40(true, 70);
        breaks(Rule.NO_LOST_CONFLICT);
    }

    @Test
    void aRefusalIsMissingOrUnearned() {
        story.call("cell-0", step("cell-0", step("cell-1", step("cell-0"))).walk(), 0, 1)
                .fail("cycle");
        story.call(
                        "cell-0",
                        step("cell-0", step("cell-1", step("cell-2", step("cell-3"))))
                                .walk(),
                        0,
                        1)
                .fail("too_deep");
        var read = story.call("cell-0", step("cell-0", step("cell-0")).walk(), 0, 1);
        read.fail("cycle");
        holds();
        read.fail("too_deep");
        breaks(Rule.REFUSED_WHOLE);
        read.answer(50, "'g0':2", "{'values':{'a':'1'},'calls':[" + SEEN + "]}");
        breaks(Rule.REFUSED_WHOLE);
    }

    @Test
    void onlyAFrozenNodeMayMissADeadline() {
        story.call("cell-0", READ, 0, 1_011).fail("deadline");
        story.circumstances.add(new Freeze("g0-r1", span(500, 600)));
        breaks(Rule.DEADLINE_IS_KEPT);
        story.circumstances.add(new Freeze("g0-r0", span(500, 600)));
        holds();
    }

    @Test
    void onlyAnOverworkedNodeMayShedARead() {
        story.circumstances.add(new Calm(Set.of("g0"), Set.of("g0-r0"), span(100, 1_000)));
        story.call("cell-0", READ, 200, 210).fail("overloaded");
        story.circumstances.add(new Overwork("g0-r1", 0, span(100, 300)));
        breaks(Rule.CALM_GROUPS_SERVE);
        story.circumstances.add(new Overwork("g0-r0", 0, span(100, 300)));
        holds();
        story.call("cell-0", READ, 200, 210).fail("unavailable");
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void anOverworkedNodeMayReplyOnlyALittleLate() {
        story.circumstances.add(new Overwork("g0-r0", 5_000, span(500, 600)));
        story.call("cell-0", READ, 0, 1_014).fail("deadline");
        holds();
        story.call("cell-0", READ, 0, 1_016).fail("deadline");
        breaks(Rule.DEADLINE_IS_KEPT);
    }

    @Test
    void aCalmGroupMayDoubtOnlyATokenFromItsOwnOutage() {
        String doubt = "g1 does not answer, and no group that does was running when this token was given";
        story.circumstances.add(new Calm(Set.of("g0"), Set.of("g0-r0"), span(100, 1_000)));
        story.block("g1", 900_000);
        story.block("g0", 2_000_000);
        story.call("cell-1", READ, 110, 120).at("g1-r0").answer(900_000, "'g1':2", UNSEEN);
        story.call("cell-0", READ, 200, 210).token("t900000").fail("unavailable", doubt);
        holds();
        story.call("cell-0", READ, 200, 210).token("t50").fail("unavailable", doubt);
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void aCalmGroupRefusesACallThatStaysInsideIt() {
        story.circumstances.add(new Calm(Set.of("g0"), Set.of("g0-r0"), span(100, 1_000)));
        story.call("cell-0", step("cell-0", step("cell-1")).walk(), 200, 210).fail("unavailable");
        story.call("cell-0", READ, 200, 210).at("g0-r1").fail("unavailable");
        story.call("cell-0", READ, 990, 1_010).fail("unavailable");
        holds();
        story.call("cell-0", step("cell-0", step("cell-2")).walk(), 200, 210).fail("unavailable");
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void theTargetOfAMoveOwesUpdatesWithoutItsSourceOnceItHasTakenOne() {
        moveCellTwoToACalmGroup();
        holds();
        story.block("g1", 80, entry("cell-2", PUT));
        story.call("cell-2", PUT, 420, 430).at("g1-r0").answer(80, "'g1':4", "null");
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void theTargetOfAMoveOwesUpdatesWhileItsSourceIsCalmToo() {
        moveCellTwoToACalmGroup();
        story.circumstances.add(new Calm(Set.of("g0", "g1"), Set.of("g1-r0"), span(350, 9_000)));
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void theTargetOfAMoveOwesItsFirstUpdateOnceItsSourceHasHadTimeToLetGo() {
        moveCellTwoToACalmGroup();
        story.circumstances.add(new Calm(Set.of("g0", "g1"), Set.of("g1-r0"), span(350, 900)));
        holds();
        story.circumstances.add(new Calm(Set.of("g0", "g1"), Set.of("g1-r0"), span(350, 950)));
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void theTargetOfAMoveOwesReadsAtOnce() {
        moveCellTwoToACalmGroup();
        story.call("cell-2", READ, 1_000, 1_010).at("g1-r0").fail("unavailable");
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    @Test
    void aCalmGroupClaimsThatAQueueIsFull() {
        story.circumstances.add(new Calm(Set.of("g0", "g1"), Set.of("g0-r0"), span(350, 9_000)));
        Relay third = new Relay("a", "3", List.of("cell-1"));
        story.block("g1", 80, relay("1", 60), relay("2", 70));
        story.block("g0", 90);
        story.call("cell-0", READ, 400, 410).answer(90, "'g0':5", "{'values':{'a':'2'},'calls':[]}");
        story.call("cell-0", third, 500, 510).fail("overloaded");
        holds();
        story.call("cell-0", third, 1_000, 1_010).fail("overloaded");
        breaks(Rule.CALM_GROUPS_SERVE);
    }

    /** That group then refuses an update of it. */
    private void moveCellTwoToACalmGroup() {
        story.place("g1", 60, "cell-2", "g1");
        story.place("g0", 70, "cell-2", "g1");
        story.block("g1", 75);
        story.circumstances.add(new Calm(Set.of("g1"), Set.of("g1-r0"), span(350, 9_000)));
        story.call("cell-1", READ, 400, 410).answer(75, "'g1':3", UNSEEN);
        story.call("cell-2", APPEND, 1_000, 1_900).at("g1-r0").fail("deadline");
    }

    private void secondPutIsStampedEarlier() {
        story.block("g1", 40, entry("cell-1", PUT));
        story.call("cell-1", PUT, 200, 300).answer(40, "'g1':2", "null");
    }

    /** Has cell-0 relay a value to cell-1, and returns the entry that would handle it. */
    private String relay(String value, long stamp) {
        Relay relay = new Relay("a", value, List.of("cell-1"));
        story.block("g0", stamp, entry("cell-0", relay));
        story.call("cell-0", relay, 200, 300).fail("outcome_unknown");
        return entry("cell-1", new Relay("a", value, List.of()), ",'from':'cell-0'");
    }

    private void recordAtFrame40(boolean guarded, long stamp) {
        Recording recording = new Recording("a", step("cell-1"), guarded);
        story.block(
                "g0",
                stamp,
                entry("cell-0", recording, ",'read_frame':'40','read_heights':{'g1':1},'result':" + UNSEEN));
        story.call("cell-0", recording, 0, 300).fail("outcome_unknown");
    }
}
