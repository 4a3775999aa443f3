package dev.stillframe.core.reads.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.proof.ExtractWriter.Written;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExtractTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Snapshot state = randomState();

    @Test
    void itAnswersWhatWasReadAndNeverAnswersWrongly() {
        int refused = 0;
        int answered = 0;
        for (int round = 0; round < 200; round++) {
            List<Range> ranges = randomRanges(random.nextInt(8));
            ExtractedRows extracted = ExtractedRows.parse(rowsOf(state, ranges));

            ranges.forEach(range -> assertThat(read(range, extracted)).isEqualTo(read(range, state)));
            for (Range other : randomRanges(20)) {
                try {
                    assertThat(read(other, extracted)).isEqualTo(read(other, state));
                    answered += other.isEmpty() ? 0 : 1;
                } catch (MalformedException _) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(500);
        assertThat(answered).isGreaterThan(100);
    }

    @Test
    void itIsTheSameForAStateWithNothingButTheRowsThatWereRead() {
        for (int round = 0; round < 200; round++) {
            List<Range> ranges = randomRanges(random.nextInt(8));
            Draft bare = Snapshot.EMPTY.edit();
            ranges.forEach(range -> range.scan(state, Long.MAX_VALUE).forEach(row -> bare.put(row.key(), row.value())));

            assertThat(rowsOf(state, ranges)).isEqualTo(rowsOf(bare.commit(), ranges));
        }
    }

    @Test
    void aSignerThatKeepsNoRowsFindsTheSameHashAndSize() {
        List<Range> ranges = List.of(new Range(new byte[0], new byte[] {99}, Integer.MAX_VALUE, true));
        byte[] rows = rowsOf(state, ranges);
        Written measured = Objects.requireNonNull(ExtractWriter.write(state, ranges, 100));

        assertThat(measured.rows()).isNull();
        assertThat(measured.hash()).isEqualTo(Sha256.of(rows));
        assertThat(measured.size()).isEqualTo(rows.length);
    }

    @Test
    void keysThatWouldSwellWhenSpeltOutAreRefused() {
        Encoder out = new Encoder().varint(0).bytes(new byte[1 << 20]).optionalBytes(null);
        for (int i = 0; i < 100_001; i++) {
            out.varint(1 << 20).bytes(new byte[0]).optionalBytes(null);
        }

        assertThatThrownBy(() -> ExtractedRows.parse(out.toBytes())).hasMessageContaining("more than a proof holds");
    }

    @Test
    void damagedRowsAreParsedOrMalformed() {
        for (int round = 0; round < 2_000; round++) {
            byte[] rows =
                    rowsOf(state, List.of(new Range(randomKey(), new byte[] {99}, 5, false), Range.of(randomKey())));
            rows[random.nextInt(rows.length)] = (byte) random.nextInt();
            try {
                read(randomRange(), ExtractedRows.parse(Arrays.copyOf(rows, rows.length - random.nextInt(2))));
            } catch (MalformedException _) {
                // Nothing else may be thrown.
            }
        }
    }

    private static byte[] rowsOf(Snapshot state, List<Range> ranges) {
        Written written = Objects.requireNonNull(ExtractWriter.write(state, ranges, Proof.MOST_BYTES));
        return Objects.requireNonNull(written.rows());
    }

    private static List<String> read(Range range, Rows rows) {
        return range.scan(rows, Long.MAX_VALUE).stream().map(ExtractTest::text).toList();
    }

    private static String text(Entry row) {
        return HexFormat.of().formatHex(row.key()) + "=" + HexFormat.of().formatHex(row.value());
    }

    private Snapshot randomState() {
        Draft draft = Snapshot.EMPTY.edit();
        for (int i = 0; i < 20_000; i++) {
            byte[] value = new byte[random.nextInt(4)];
            random.nextBytes(value);
            draft.put(randomKey(), value);
        }
        return draft.commit();
    }

    private List<Range> randomRanges(int count) {
        return Stream.generate(this::randomRange).limit(count).toList();
    }

    private Range randomRange() {
        int limit = random.nextBoolean() ? random.nextInt(4) : random.nextInt(3_000);
        return random.nextInt(3) == 0
                ? Range.of(randomKey())
                : new Range(randomKey(), randomKey(), limit, random.nextBoolean());
    }

    /** Of few bytes, so that many keys are the start of others. */
    private byte[] randomKey() {
        byte[] key = new byte[1 + random.nextInt(7)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) random.nextInt(5);
        }
        return key;
    }
}
