package dev.stillframe.core.reads.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.reads.store.Store;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DependenciesTest {
    private final Store store = new Store(4 << 20, 1 << 30);
    private final Dependencies dependencies = new Dependencies(store.stamps());
    private final Freshness freshness = new Freshness(store.stamps(), store.cursor());

    private record Read(long frame, int stops, List<Long> marks) {}

    @BeforeEach
    void follow() {
        store.group(0).startAt(1, 10);
    }

    @Test
    void noReadHoldsOnTheOtherSideOfAChange() {
        change(20, 1);
        store.group(0).apply(30, new Changes.Builder().build());

        assertThat(holds(read(15, 1), 20)).isFalse();
        assertThat(LongStream.of(10, 19, 20, 30).filter(frame -> holds(read(25, 1), frame)))
                .containsExactly(20L, 30L);
    }

    @Test
    void nothingHoldsAtAFrameThatTheStoreHasNotReached() {
        assertThat(holds(read(10, 1), 11)).isFalse();
    }

    @Test
    void nothingHoldsAcrossAGapInTheFeedInEitherDirection() {
        Read before = read(10, 1);
        var slowLane = new Freshness(store.stamps(), store.cursor());
        slowLane.moveTo(10);
        assertThat(holds(before, slowLane)).isTrue();

        store.group(0).startAt(5, 50);

        assertThat(holds(before, 50)).isFalse();
        assertThat(holds(read(50, 1), 50)).isTrue();
        assertThat(holds(read(50, 1), slowLane)).isFalse();
        assertThat(slowLane.isUnbroken()).isFalse();
    }

    @Test
    void aReadOfVeryManyRowsDependsOnTheirTable() {
        Read many = read(10, IntStream.range(0, 20_000).toArray());
        assertThat(many.marks()).hasSizeLessThan(300);

        change(20, 3);

        assertThat(holds(many, 20)).isFalse();
    }

    @Test
    void aPartIsSpoiledByThoseInsideItAndNotByThoseAroundIt() {
        dependencies.open();
        dependencies.open();
        dependencies.spoil();
        assertThat(dependencies.close()).isEqualTo(Dependencies.UNKNOWN);
        dependencies.open();
        dependencies.addGroup(0);
        assertThat(dependencies.close()).isOne();
        assertThat(dependencies.close()).isEqualTo(Dependencies.UNKNOWN);
    }

    private Read read(long frame, int... rows) {
        freshness.moveTo(frame);
        dependencies.open();
        for (int row : rows) {
            dependencies.addRow(0, keyOf(row));
        }
        return new Read(
                frame,
                freshness.stops(),
                IntStream.range(0, dependencies.close())
                        .mapToObj(dependencies::mark)
                        .toList());
    }

    private boolean holds(Read read, long frame) {
        freshness.moveTo(frame);
        return holds(read, freshness);
    }

    private static boolean holds(Read read, Freshness at) {
        return read.marks().stream().allMatch(mark -> at.holds(mark, read.frame(), read.stops()));
    }

    private void change(long stamp, int row) {
        store.group(0)
                .apply(
                        stamp,
                        new Changes.Builder()
                                .put(keyOf(row).toBytes(), new byte[1])
                                .build());
    }

    private static Encoder keyOf(int row) {
        return new Encoder().i64(-77).i32(row);
    }
}
