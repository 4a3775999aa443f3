package dev.stillframe.core.reads.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.RowBatch;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnsweringTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aLightAnswerIsTheWholeAnswerAndLongScansAreLeftToTheWorker() {
        Draft draft = Snapshot.EMPTY.edit();
        for (int row = 0; row < 3_000; row++) {
            draft.put(key(row), new byte[row < 2_000 ? 4 : 2_000]);
        }
        Snapshot state = draft.commit();
        int heavy = 0;
        for (int round = 0; round < 300; round++) {
            List<Fetch.Scan> scans =
                    IntStream.range(0, random.nextInt(4)).mapToObj(_ -> scan()).toList();
            Fetch fetch = new Fetch(round, 1, 1, List.of(key(random.nextInt(4_000))), scans);
            RowBatch rows = new RowBatch();
            rows.add(state, fetch.keys().getFirst());
            Encoder light = new Encoder();
            Encoder whole = new Encoder();

            int served = Answering.tryLight(fetch, 7, state, rows, 0, light);

            assertThat(Answering.heavy(fetch, 7, state, Fetch.MOST_SCAN_BYTES, whole))
                    .isEqualTo(1 + scans.size());
            assertThat(light.size()).isLessThan(140 << 10);
            if (served == Answering.TOO_HEAVY) {
                heavy++;
            } else {
                assertThat(light.toBytes()).isEqualTo(whole.toBytes());
            }
        }
        assertThat(heavy).isBetween(30, 200);
    }

    @Test
    void aLongScanIsWrittenInOneStepOrNotAtAll() {
        Draft draft = Snapshot.EMPTY.edit();
        IntStream.range(0, 600).forEach(row -> draft.put(key(row), new byte[10_000]));
        Snapshot state = draft.commit();
        var scan = new Fetch.Scan(new Range(key(0), key(600), 600, false), Fetch.MOST_SCAN_BYTES);
        Fetch fetch = new Fetch(1, 1, 1, List.of(), List.of(scan));
        Encoder out = new Encoder();

        assertThat(Answering.heavy(fetch, 7, state, 5_000_000, out)).isEqualTo(Answering.TOO_HEAVY);
        assertThat(out.buffer().length).isLessThan(1_000);

        assertThat(Answering.heavy(fetch, 7, state, 7_000_000, out)).isOne();
        assertThat(out.buffer().length).isBetween(6_000_000, 6_500_000);
    }

    private Fetch.Scan scan() {
        int from = random.nextInt(3_000);
        Range range =
                new Range(key(from), key(from + random.nextInt(1_000)), 1 << random.nextInt(14), random.nextBoolean());
        return new Fetch.Scan(range, random.nextInt(500_000));
    }

    private static byte[] key(int number) {
        return new Encoder().i64(number).toBytes();
    }
}
