package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Deed.Seen;
import dev.stillframe.simulator.market.Items.Place;
import dev.stillframe.simulator.market.Step;
import dev.stillframe.simulator.market.Step.Verb;
import dev.stillframe.simulator.run.MarketModel.Moment;
import dev.stillframe.simulator.run.MarketModel.Period;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The mark is erased by stamp 20, one group writes it again at 30, and all have its jar at 40. */
class MarketModelTest {
    private static final Found FIRST = new Found(new Place(0, 0), 7, 1, 1, 0, 0, 7);
    private static final Found SECOND = new Found(new Place(0, 1), 8, 1, 1, 0, 0, 8);

    @Test
    void codeWithoutTheFieldMayScanAnIndexUntilAllGroupsHaveTheNewJar() {
        assertThat(faultOf(Verb.BY_SHELF, 35, FIRST, SECOND)).isNull();
        assertThat(faultOf(Verb.BY_SHELF, 35, FIRST.withMark(Found.NO_FIELD), SECOND.withMark(Found.NO_FIELD)))
                .isNull();
    }

    @Test
    void noOtherLossOfAMarkIsExcused() {
        assertThat(faultOf(Verb.BY_SHELF, 41, FIRST.withMark(Found.NO_FIELD), SECOND.withMark(Found.NO_FIELD)))
                .isNotNull();
        assertThat(faultOf(Verb.BY_SHELF, 35, FIRST.withMark(0), SECOND.withMark(0)))
                .isNotNull();
        assertThat(faultOf(Verb.BY_SHELF, 41, FIRST.withMark(0), SECOND.withMark(0)))
                .isNotNull();
        assertThat(faultOf(Verb.BY_SHELF, 35, FIRST, SECOND.withMark(0))).isNotNull();
        assertThat(faultOf(Verb.BY_SHELF, 35, FIRST.withMark(0))).isNotNull();
        assertThat(faultOf(Verb.LIST, 35, FIRST.withMark(0), SECOND.withMark(0)))
                .isNotNull();
    }

    private static @Nullable String faultOf(Verb verb, long stamp, Found... found) {
        var model = new MarketModel(List.of(new Period(10, 20)), List.of(new Period(10, 40)));
        model.reset(List.of(FIRST, SECOND), 30);
        Deal deal = Deal.of(0, List.of(Step.of(0, 0, verb)));
        return model.run(new Deed(deal, List.of(new Seen(List.of(found), List.of(), 0)), 0), new Moment(stamp, 0));
    }
}
