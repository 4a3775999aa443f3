package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Seen;
import dev.stillframe.simulator.market.Step;
import dev.stillframe.simulator.run.MarketModel.Moment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two deals send a message each. A forced election then loses their shard and its keys, so that their retries run again. */
class MarketTruthTest {
    private static final Deal FIRST = sender(1);
    private static final Deal SECOND = sender(3);

    private final MarketTruth truth = new MarketTruth();
    private long stamp;

    @Test
    void aRetrysMessageIsSentWhenTheRetryRuns() {
        log(0, FIRST, messageOf(FIRST), SECOND, messageOf(SECOND));
        log(1, FIRST, messageOf(FIRST));

        assertThat(broken()).isEmpty();
    }

    @Test
    void theFirstMessagesMustKeepTheirOrder() {
        log(0, FIRST, SECOND, messageOf(SECOND), messageOf(FIRST));
        log(1, FIRST, messageOf(FIRST));

        assertThat(broken()).containsExactly(Rule.KEY_KEEPS_ORDER);
    }

    @Test
    void soMustThoseOfTheRetries() {
        log(0, FIRST, messageOf(FIRST), SECOND, messageOf(SECOND));
        log(1, SECOND, FIRST, messageOf(FIRST), messageOf(SECOND));

        assertThat(broken()).containsExactly(Rule.KEY_KEEPS_ORDER);
    }

    private void log(int elections, Deal... deals) {
        for (Deal deal : deals) {
            var deed = new Deed(deal, List.of(new Seen(List.of(), List.of(), 0)), 0);
            truth.logged(new MarketTruth.Logged(deed, new Moment(++stamp, 0), elections));
        }
    }

    private List<Rule> broken() {
        List<Rule> rules = new ArrayList<>();
        truth.judge((rule, _) -> rules.add(rule));
        return rules;
    }

    private static Deal sender(int number) {
        List<Step> steps = List.of(Step.of(0, 0, Step.Verb.GET));
        return new Deal(0, number, steps, List.of(new Deal.Errand(number + 1, steps, false, 0)), false);
    }

    private static Deal messageOf(Deal sender) {
        return sender.errands().getFirst().deal();
    }
}
