package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A summary may tell a node less than the rows would, but never more. */
class SummaryTest {
    private static final int GROUPS = 20;
    private static final int TABLES = 4;
    private static final long TICK = 100_000;

    private final Bench bench = new Bench(GROUPS);
    private final Era era = bench.eraOf(1, 0, 1, 2);
    /** By group, the last attestation of each of its spells. */
    private final List<List<Attestation>> spells = IntStream.range(0, GROUPS)
            .<List<Attestation>>mapToObj(_ -> new ArrayList<>())
            .toList();

    SummaryTest() {
        IntStream.range(0, TABLES).forEach(node -> bench.get(node).horizon.eras.adopt(era));
    }

    @Test
    void whatANodeHoldsWasSaidByItsGroup() {
        var random = new SplittableRandom(1);
        int gaps = 0;
        for (long stamp = TICK; stamp < 3_000 * TICK; stamp += TICK) {
            for (int group = 0; group < GROUPS; group++) {
                if (random.nextInt(10) > 0) {
                    attest(group, stamp, random.nextInt(400) == 0, random.nextLong(Pledge.LONGEST_MICROS));
                }
            }
            // The higher a table's number, the more it misses.
            int to = random.nextInt(1, TABLES);
            if (random.nextInt(to * to * to) == 0) {
                SealTable from = table(random.nextInt(to));
                if (!merge(to, from.summedUpBut(List.of()))) {
                    gaps++;
                    assertTrueToItsGroups(table(to));
                    assertThat(merge(to, from.whole())).isTrue();
                }
                assertTrueToItsGroups(table(to));
            }
        }
        assertThat(gaps).isGreaterThan(TABLES);
    }

    @Test
    void groupsThatKeepStepNeedNoRows() {
        IntStream.range(0, GROUPS).forEach(group -> attest(group, TICK, true, 0));
        IntStream.range(0, GROUPS).forEach(group -> attest(group, 2 * TICK, false, 0));
        assertThat(merge(1, table(0).whole())).isTrue();
        for (int tick = 3; tick < 50; tick++) {
            for (int group = 1; group < GROUPS; group++) {
                attest(group, tick * TICK, false, TICK);
            }
        }

        Bulletin brief = table(0).summedUpBut(List.of());

        assertThat(merge(1, brief)).isTrue();
        assertThat(brief.rows().length).isLessThan(table(0).whole().rows().length / 3);
        assertThat(table(1).attestation(0).high()).isEqualTo(2 * TICK);
        assertThat(table(1).attestation(1)).isEqualTo(table(0).attestation(1));
        assertThat(table(1).sealed(1)).as("a floor is no block's stamp").isEqualTo(2 * TICK);
    }

    private void attest(int group, long stamp, boolean anew, long pledged) {
        List<Attestation> its = spells.get(group);
        Attestation last =
                anew || its.isEmpty() ? new Attestation(era.id(), stamp, stamp, GROUPS, stamp, null) : its.removeLast();
        its.add(new Attestation(era.id(), last.low(), stamp, GROUPS, Math.max(last.pledged(), stamp + pledged), null));
        table(0).seal(group, stamp);
        table(0).add(group, its.getLast());
    }

    private void assertTrueToItsGroups(SealTable table) {
        for (int group = 0; group < GROUPS; group++) {
            Attestation held = table.attestation(group);
            assertThat(table.reached(group)).isLessThanOrEqualTo(table(0).sealed(group));
            if (held.high() > 0) {
                assertThat(spells.get(group))
                        .anyMatch(said -> said.low() == held.low()
                                && said.high() >= held.high()
                                && said.pledged() >= held.pledged());
            }
        }
    }

    private boolean merge(int node, Bulletin bulletin) {
        return table(node).merge(new Decoder(bulletin.rows()));
    }

    private SealTable table(int node) {
        return bench.get(node).horizon.table;
    }
}
