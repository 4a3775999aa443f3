package dev.stillframe.bench.check;

import static dev.stillframe.bench.check.Story.both;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.load.Heights;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import dev.stillframe.bench.model.Flaw;
import dev.stillframe.bench.model.Rows;
import dev.stillframe.bench.model.SetRows;
import dev.stillframe.bench.tally.PhaseTally;
import dev.stillframe.bench.workload.PageKind;
import dev.stillframe.bench.workload.UpdateKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Product 42 is repriced at height 3, and each test adds pages that are right or just wrong. */
class PlantedPagesTest {
    private static final Call.Page PAGE = new Call.Page(PageKind.PRODUCT, 7, 1, 42, 0);

    private final Story story = new Story();
    private final Rows oldPrice = new SetRows(story.market);
    private final Rows newPrice = new SetRows(story.market).with(Table.PRICE, 42, 777);

    @BeforeEach
    void reprice() {
        story.committed(3, new Call.Update(UpdateKind.PRICE, Call.NO_USER, 42, 777), "null");
    }

    private void assertCaught(Flaw flaw) {
        assertThat(story.check().findings().counts()).containsOnlyKeys(flaw);
    }

    @Test
    void pagesOnEitherSideOfAnUpdateAreRight() {
        story.page(4, 2, PAGE, 2, both(2), oldPrice);
        story.page(4, 3, PAGE, 3, both(3), newPrice);
        Checked checked = story.check();
        assertThat(checked.findings().examples()).isEmpty();
        assertThat(checked.tally().second(0).count()).isEqualTo(2);
        assertThat(checked.tally().second(0).goodShare()).isEqualTo(1);
    }

    @Test
    void aMovedShardKeepsItsRows() {
        movePrices(5, 6);
        story.page(8, 0, PAGE, 7, both(7), newPrice);
        assertThat(story.check().findings().examples()).isEmpty();

        story.page(8, 0, PAGE, 7, both(7), oldPrice);
        assertCaught(Flaw.WRONG_PAGE);
    }

    @Test
    void aFrameInWhichNoGroupHasAShard() {
        movePrices(7, 5);
        story.page(8, 0, PAGE, 6, both(6), newPrice);
        assertCaught(Flaw.MIXED_HEIGHTS);
    }

    @Test
    void anUpdateInTheGroupThatItsShardHasLeft() {
        movePrices(1, 2);
        assertCaught(Flaw.WRONG_RESULT);
    }

    private void movePrices(long claimedAt, long releasedAt) {
        Shard shard = story.market.layout().shardOf(Service.PRICING, 42);
        int from = story.market.layout().groupOf(shard);
        story.placed(claimedAt, 1 - from, shard, 1 - from);
        story.placed(releasedAt, from, shard, 1 - from);
    }

    @Test
    void aStaleValue() {
        story.page(4, 0, PAGE, 3, both(3), oldPrice);
        Checked checked = story.check();
        assertThat(checked.findings().examples().get(Flaw.WRONG_PAGE))
                .singleElement()
                .asString()
                .contains(PAGE.argument(), "\"base\":777");
        assertThat(checked.tally().second(0).percentileMs(50)).isInfinite();
    }

    @Test
    void aValueFromTheFuture() {
        story.page(4, 0, PAGE, 2, both(2), newPrice);
        assertCaught(Flaw.WRONG_PAGE);
    }

    @Test
    void aGroupBehindTheFrame() {
        story.page(6, 0, PAGE, 5, new Heights(0, 5, 1, 4), newPrice);
        assertCaught(Flaw.MIXED_HEIGHTS);
    }

    @Test
    void aGroupAheadOfTheFrame() {
        story.page(6, 0, PAGE, 5, new Heights(0, 6, 1, 5), newPrice);
        assertCaught(Flaw.MIXED_HEIGHTS);
    }

    @Test
    void aGroupLeftOut() {
        story.page(6, 0, PAGE, 5, new Heights(1, 5), newPrice);
        assertCaught(Flaw.MIXED_HEIGHTS);
    }

    @Test
    void aFrameThatWasNeverSealed() {
        story.page(6, 0, PAGE, 20, both(20), newPrice);
        assertCaught(Flaw.MIXED_HEIGHTS);
    }

    @Test
    void anIgnoredToken() {
        story.page(4, 3, PAGE, 2, both(2), oldPrice);
        assertCaught(Flaw.TOKEN_IGNORED);
    }

    @Test
    void aPageThatMissesAnOldUpdateIsRightButNotGood() {
        story.page(10, 0, PAGE, 2, both(2), oldPrice);
        Checked checked = story.check();
        assertThat(checked.findings().examples()).isEmpty();
        assertThat(checked.tally().second(1).goodShare()).isZero();
        assertThat(checked.tally().phase(0).staleness().percentileMs(100)).isBetween(690.0, 700.0);
    }

    @Test
    void anotherGeneratorsUpdateMakesAPageStaleToo() {
        story.logged(
                5, new Call.Update(UpdateKind.PRICE, Call.NO_USER, 1, 5), story.plan.runPrefix() + "1.0.0", "null");
        story.page(9, 0, PAGE, 4, both(4), newPrice);
        story.page(11, 0, PAGE, 4, both(4), newPrice);
        Checked checked = story.check();
        assertThat(checked.findings().examples()).isEmpty();
        assertThat(checked.tally().phase(0).count(PhaseTally.Count.STALE_PAGES)).isEqualTo(1);
    }

    @Test
    void aRefusalIsAMissButARejectionIsWrong() {
        story.read(4, 0, PAGE, new Reply.Failure("overloaded", ""));
        story.read(4, 0, PAGE, new Reply.Failure("rejected", ""));
        assertThat(story.check().findings().counts())
                .containsOnlyKeys(Flaw.WRONG_FAILURE)
                .containsValue(1L);
    }

    @Test
    void aRunawayWithTheOtherCode() {
        story.read(4, 0, new Call.Runaway(true, 7, 42), new Reply.Failure("too_deep", ""));
        assertCaught(Flaw.WRONG_FAILURE);
    }

    @Test
    void aRunawayThatIsAnswered() {
        story.read(4, 0, new Call.Runaway(true, 7, 42), new Reply.Answer(0, 0, both(2), 1, Heights.NONE, null));
        assertCaught(Flaw.RUNAWAY_ANSWERED);
    }

    @Test
    void aCertifiedHeightThatTheLogDoesNotHave() {
        story.reportedStamps.put(4L, Story.stamp(4) + 1);
        assertCaught(Flaw.BROKEN_LOG);
    }
}
