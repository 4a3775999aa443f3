package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a replica of group 0 repeats of other groups' former seals, and what that costs it. */
class FormerSealsTest {
    private static final int GROUPS = 100;
    private static final int ROOM = 8 * GROUPS;

    private record Row(int group, long name, long stamp, int hops) {}

    private long nowMicros;

    /** Each look at an entry's age reads the clock. */
    private long looks;

    private final FormerSeals former = new FormerSeals(new Bench(GROUPS).get(0).node, () -> {
        looks++;
        return nowMicros;
    });

    @Test
    void aBulletinCostsNoLookAtEveryEntryForEachOfItsRows() {
        Row[] everySilence = silences(ROOM);
        hear(everySilence);
        assertThat(looks).isLessThan(2 * ROOM);

        looks = 0;
        hear(everySilence);
        assertThat(looks).isLessThan(10);
        assertThat(told()).hasSize(ROOM);
    }

    @Test
    void aNameKeepsItsLatestSealAndSilencesKeepAll() {
        hear(new Row(1, 7, 20, 2), new Row(1, 0, 20, 1), new Row(1, 8, 5, 1), new Row(2, 7, 5, 1));
        hear(new Row(1, 7, 10, 2), new Row(1, 0, 10, 1), new Row(1, 8, 6, 2), new Row(2, 7, 9, 0));

        assertThat(told())
                .containsExactlyInAnyOrder(
                        new Row(1, 7, 20, 1),
                        new Row(1, 0, 20, 0),
                        new Row(1, 0, 10, 0),
                        new Row(1, 8, 6, 1),
                        new Row(2, 7, 5, 0));
    }

    @Test
    void onlyALaterSealIsToldForLonger() {
        hear(new Row(1, 7, 10, 1), new Row(2, 7, 10, 1), new Row(3, 0, 10, 1));
        nowMicros = 2_000_000;
        hear(new Row(1, 7, 11, 1), new Row(2, 7, 10, 2), new Row(3, 0, 10, 2));

        nowMicros = 3_000_000;
        assertThat(told()).hasSize(3);
        nowMicros++;
        assertThat(told()).containsExactly(new Row(1, 7, 11, 0));
    }

    @Test
    void aFullListTakesOnlyLaterSealsOfItsNamesUntilEntriesExpire() {
        hear(new Row(1, 7, 10, 1));
        hear(silences(ROOM));
        hear(new Row(1, 7, 11, 1), new Row(1, 8, 12, 1));
        assertThat(told()).hasSize(ROOM).contains(new Row(1, 7, 11, 0)).doesNotContain(new Row(1, 8, 12, 0));

        nowMicros = 3_000_001;
        hear(new Row(1, 8, 12, 1));
        assertThat(told()).containsExactly(new Row(1, 8, 12, 0));
    }

    @Test
    void anotherNameIsUntoldUntilABulletinCarriesIt() {
        former.noteOtherName(1, new NamedSeal(7, 10));
        hear(new Row(1, 7, 9, 1), new Row(1, 7, 11, 0), new Row(2, 7, 10, 1));
        assertThat(former.hasUntold()).isTrue();
        hear(new Row(1, 7, 10, 0));
        assertThat(former.hasUntold()).isFalse();

        former.noteOtherName(1, new NamedSeal(7, 12));
        assertThat(former.hasUntold()).isTrue();
        assertThat(told()).contains(new Row(1, 7, 12, 2));
        assertThat(former.hasUntold()).isFalse();
    }

    @Test
    void sealsOfItsOwnGroupGoToTheListenerAlone() {
        List<NamedSeal> heard = new ArrayList<>();
        former.listen(heard::add);

        hear(new Row(0, 7, 10, 0), new Row(0, 0, 11, 2));

        assertThat(heard).containsExactly(new NamedSeal(7, 10), new NamedSeal(0, 11));
        assertThat(told()).isEmpty();
    }

    private static Row[] silences(int count) {
        return IntStream.range(0, count)
                .mapToObj(each -> new Row(1 + each % (GROUPS - 1), NamedSeal.UNNAMED, 1 + each, 2))
                .toArray(Row[]::new);
    }

    private void hear(Row... rows) {
        Encoder out = new Encoder().varint(rows.length);
        for (Row row : rows) {
            out.varint(row.group()).i64(row.name()).i64(row.stamp()).varint(row.hops());
        }
        former.read(new Decoder(out.toBytes()));
    }

    private List<Row> told() {
        Encoder out = new Encoder();
        former.write(out);
        return new Decoder(out.toBytes()).list(in -> new Row(in.below(GROUPS), in.i64(), in.i64(), in.below(3)));
    }
}
