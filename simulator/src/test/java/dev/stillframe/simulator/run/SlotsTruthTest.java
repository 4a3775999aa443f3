package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.ledgers.Slots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotsTruthTest {
    private static final List<Integer> NONE = List.of();

    private final SlotsTruth truth = new SlotsTruth();

    @Test
    void theUpdatesOfOneStampMayHaveRunInAnyOrder() {
        truth.updated(10, List.of(get(1), put(2, 8)), List.of(List.of(7), NONE));
        truth.updated(10, List.of(get(2), put(1, 7)), List.of(NONE, NONE));
        truth.read(9, List.of(get(1), get(2)), List.of(NONE, NONE));
        truth.read(10, List.of(get(1), get(2)), List.of(List.of(7), List.of(8)));

        assertThat(truth.violation()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 11})
    void itCatchesWriteSkew(long secondStamp) {
        truth.updated(10, List.of(get(2), put(1, 7)), List.of(NONE, NONE));
        truth.updated(secondStamp, List.of(get(1), put(2, 8)), List.of(NONE, NONE));

        assertThat(truth.violation().map(Violation::rule)).contains(Rule.ATOMIC_UPDATES_ARE_SERIAL);
    }

    @Test
    void itCatchesARowThatAScanMissed() {
        truth.updated(10, List.of(put(1, 7)), List.of(NONE));
        truth.updated(11, List.of(new Slots.Step(1, 2, Slots.Verb.LAST, 8)), List.of(NONE));

        assertThat(truth.violation().map(Violation::rule)).contains(Rule.ATOMIC_UPDATES_ARE_SERIAL);
    }

    @Test
    void itCatchesATornRead() {
        truth.updated(10, List.of(put(1, 7), put(2, 7)), List.of(NONE, NONE));
        truth.read(12, List.of(get(1), get(2)), List.of(List.of(7), NONE));

        assertThat(truth.violation().map(Violation::rule)).contains(Rule.FRAMES_ARE_WHOLE);
    }

    @Test
    void itCatchesATornCopy() {
        truth.updated(10, List.of(put(1, 7), put(2, 7)), List.of(NONE, NONE));
        truth.copied(10, Map.of(new Slots.Place(1, 0), 7));

        assertThat(truth.violation().map(Violation::rule)).contains(Rule.FRAMES_ARE_WHOLE);
    }

    private static Slots.Step get(int owner) {
        return new Slots.Step(owner, 0, Slots.Verb.GET, 0);
    }

    private static Slots.Step put(int owner, int writer) {
        return new Slots.Step(owner, 0, Slots.Verb.PUT, writer);
    }
}
