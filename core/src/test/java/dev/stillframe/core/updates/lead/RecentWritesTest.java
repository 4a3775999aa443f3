package dev.stillframe.core.updates.lead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private static final long NO_FRAME = RecentWrites.NO_FRAME;

    private record Write(int key, long stamp, long frame) {}

    private final RecentWrites writes = new RecentWrites();

    @Test
    void onlyAWriteAfterTheFrameAndInsideTheRangeConflicts() {
        write(5, 20, NO_FRAME);

        assertThat(conflicts(5, 6, 19)).isTrue();
        assertThat(conflicts(5, 6, 20)).isFalse();
        assertThat(conflicts(0, 5, 19)).isFalse();
        assertThat(conflicts(6, 9, 19)).isFalse();
    }

    @Test
    void updatesTriedAtOneFrameDoNotConflictWithEachOther() {
        write(5, 20, 10);
        write(5, 25, 10);

        assertThat(conflicts(5, 6, 10)).isFalse();
        assertThat(conflicts(5, 6, 15)).isTrue();
    }

    @Test
    void theyDoNotHideAnotherWriteBeforeThem() {
        write(5, 15, NO_FRAME);
        write(5, 20, 10);
        write(5, 25, 10);

        assertThat(conflicts(5, 6, 10)).isTrue();
    }

    @Test
    void itAgreesWithAListOfEveryWriteWhateverItHasForgotten() {
        SplittableRandom random = new SplittableRandom(1);
        List<Write> all = new ArrayList<>();
        for (long stamp = 10; stamp < 1_500; stamp++) {
            for (int i = random.nextInt(4); i > 0; i--) {
                int key = random.nextBoolean() ? random.nextInt(3) : random.nextInt(120);
                all.add(new Write(key, stamp, random.nextInt(5) == 0 ? NO_FRAME : stamp - random.nextInt(1, 4)));
                write(key, stamp, all.getLast().frame());
            }
            writes.forgetUpTo(stamp - 5);
            for (int i = 0; i < 5; i++) {
                int from = random.nextBoolean() ? random.nextInt(3) : random.nextInt(120);
                int to = from + random.nextInt(1, 5);
                long frame = stamp - random.nextInt(6);
                assertThat(conflicts(from, to, frame))
                        .isEqualTo(all.stream()
                                .anyMatch(write -> write.key() >= from
                                        && write.key() < to
                                        && write.stamp() > frame
                                        && write.frame() != frame));
                assertThat(writes.conflictWith(List.of(Range.of(new byte[] {(byte) from})), frame))
                        .isEqualTo(conflicts(from, from + 1, frame));
            }
        }
    }

    private void write(int key, long stamp, long frame) {
        writes.add(Set.of(new byte[] {(byte) key}), stamp, frame);
    }

    private boolean conflicts(int from, int to, long frame) {
        return writes.conflictWith(
                List.of(new Range(new byte[] {(byte) from}, new byte[] {(byte) to}, 1, false)), frame);
    }
}
