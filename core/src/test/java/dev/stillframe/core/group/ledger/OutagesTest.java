package dev.stillframe.core.group.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.frame.Testimony.Outage;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutagesTest {
    private final Draft state = Snapshot.EMPTY.edit();

    @Test
    void aFullRowVouchesForNoTimeThatItHasForgotten() {
        for (long outage = 1; outage <= Outages.MOST + 1; outage++) {
            Outages.note(state, seconds(10 * outage, 10 * outage + 5));
        }

        assertThat(Outages.of(state)).hasSize(Outages.MOST).endsWith(seconds(30, 35), seconds(0, 25));
    }

    @Test
    void aShardsTargetKeepsOnlyTheTimesInWhichItsSourceIsNotKnownToHaveRun() {
        List.of(seconds(10, 20), seconds(30, 60), seconds(70, 90)).forEach(outage -> Outages.note(state, outage));

        Outages.inherit(state, List.of(seconds(50, 65), seconds(25, 40)), 80_000_000);

        assertThat(Outages.of(state)).containsExactly(seconds(80, 90), seconds(50, 60), seconds(30, 40));
    }

    private static Outage seconds(long after, long before) {
        return new Outage(after * 1_000_000, before * 1_000_000);
    }
}
