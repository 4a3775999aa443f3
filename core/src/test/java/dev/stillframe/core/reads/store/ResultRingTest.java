package dev.stillframe.core.reads.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultRingTest {
    private static final long STORE_BYTES = 1 << 20;

    private final ResultRing ring = new ResultRings(STORE_BYTES).values();
    private final ResultReader reader = new ResultReader(ring);

    @Test
    void theNewestEntriesPushOutTheOldest() {
        ring.limit(STORE_BYTES);
        IntStream.range(0, 5000).forEach(this::add);

        assertThat(IntStream.range(0, 3000)).noneMatch(number -> has(reader, number));
        assertThat(IntStream.range(4800, 5000)).allMatch(number -> has(reader, number));
    }

    @Test
    void itKeepsWithinItsLimitAndGivesBackTheRest() {
        assertThat(add(0)).isFalse();
        ring.limit(STORE_BYTES);
        IntStream.range(0, 5000).forEach(this::add);

        ring.limit(100_000);
        IntStream.range(5000, 6000).forEach(this::add);
        assertThat(ring.usedBytes()).isBetween(90_000L, 100_000L);
        assertThat(has(reader, 5999)).isTrue();

        ring.limit(0);
        assertThat(ring.usedBytes()).isZero();
        assertThat(has(reader, 5999)).isFalse();
    }

    @Test
    void noSlotOutlivesAsManyLapsAsItCanCount() {
        ring.limit(20 << 10);
        add(0);
        byte[] wholeLap = new byte[ring.mostEntryBytes()];
        for (int lap = 0; lap < 70_000; lap++) {
            assertThat(ring.add(Keys.mix(1), wholeLap, wholeLap.length) && reader.find(Keys.mix(0)) == null)
                    .isTrue();
        }
    }

    @Test
    void threadsThatRaceFindOnlyWholeEntries() {
        ring.limit(STORE_BYTES);
        assertThat(IntStream.range(0, 4).parallel().map(this::race).sum()).isPositive();
    }

    private int race(int seed) {
        var random = new SplittableRandom(seed);
        var own = new ResultReader(ring);
        int found = 0;
        for (int turn = 0; turn < 100_000; turn++) {
            int number = random.nextInt(200);
            if (has(own, number)) {
                found++;
            } else {
                add(number);
            }
            if (seed == 0 && turn % 1000 == 0) {
                ring.limit(random.nextInt(60_000));
            }
        }
        return found;
    }

    private boolean add(int number) {
        byte[] entry = entryOf(number);
        return ring.add(Keys.mix(number), entry, entry.length);
    }

    private static boolean has(ResultReader reader, int number) {
        byte[] found = reader.find(Keys.mix(number));
        if (found == null) {
            return false;
        }
        long owner = new Decoder(found).i64();
        byte[] whole = entryOf((int) owner);
        assertThat(Arrays.mismatch(found, 0, whole.length, whole, 0, whole.length))
                .isNegative();
        return owner == number;
    }

    private static byte[] entryOf(int number) {
        var entry = new Encoder().i64(number);
        for (int word = 0; word <= Math.floorMod(number, 50); word++) {
            entry.i64(Keys.mix(64L * number + word + 1));
        }
        return entry.toBytes();
    }
}
