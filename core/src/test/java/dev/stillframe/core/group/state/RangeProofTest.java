package dev.stillframe.core.group.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RangeProofTest {
    private static final int MOST_VALUE_BYTES = 600;
    private static final byte[] WITHHELD = {-1, -1};

    private final SplittableRandom random = new SplittableRandom(1);
    private final Snapshot state = state();

    @Test
    void piecesOfAnySizeAddUpToTheRange() {
        for (int round = 0; round < 50; round++) {
            int low = random.nextInt(3000);
            byte[] to = key(low + 1 + random.nextInt(1000));
            List<Entry> rows = new ArrayList<>();
            for (byte[] from = key(low); !Arrays.equals(from, to); ) {
                from = read(proof(from, to, random.nextInt(5000)), from, to, rows);
            }
            assertThat(flat(rows)).isEqualTo(expected(key(low), to));
        }
    }

    @Test
    void noChangedByteLetsAWrongRowThroughOrLeavesOneOut() {
        byte[] from = key(1000);
        byte[] proof = proof(from, key(1100), 4000);
        int refused = 0;
        for (int at = 0; at < proof.length; at++) {
            byte[] changed = proof.clone();
            changed[at] ^= (byte) (1 << random.nextInt(8));
            try {
                List<Entry> rows = new ArrayList<>();
                byte[] end = read(changed, from, key(1100), rows);
                assertThat(flat(rows)).isEqualTo(expected(from, end));
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isEqualTo(proof.length);
    }

    @Test
    void aTrueProofOfLaterRowsCoversNothing() {
        byte[] proof = proof(key(2000), key(2100), 4000);

        assertThatThrownBy(() -> read(proof, key(1000), key(2100), new ArrayList<>()))
                .hasMessageContaining("covers no keys");
    }

    private Snapshot state() {
        Draft draft = Snapshot.EMPTY.edit();
        for (int row = 0; row < 2000; row++) {
            byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 1000 : 30)];
            random.nextBytes(value);
            draft.put(key(random.nextInt(3000)), value);
        }
        return draft.commit();
    }

    private byte[] proof(byte[] from, byte[] to, int bytes) {
        Encoder out = new Encoder();
        RangeProof.write(state, from, to, bytes, MOST_VALUE_BYTES, out);
        return out.toBytes();
    }

    private byte[] read(byte[] proof, byte[] from, byte[] to, List<Entry> rows) {
        return RangeProof.read(new Decoder(proof), state.rootHash(), from, to, new RangeProof.Sink() {
            @Override
            public void row(byte[] key, int keyLength, byte[] value, int offset, int length) {
                rows.add(new Entry(Arrays.copyOf(key, keyLength), Arrays.copyOfRange(value, offset, offset + length)));
            }

            @Override
            public void withheld(byte[] key, int keyLength) {
                row(key, keyLength, WITHHELD, 0, WITHHELD.length);
            }
        });
    }

    private byte[] expected(byte[] from, byte[] to) {
        return flat(state.scan(from, to, Integer.MAX_VALUE, Long.MAX_VALUE, false).stream()
                .map(row -> row.value().length > MOST_VALUE_BYTES ? new Entry(row.key(), WITHHELD) : row)
                .toList());
    }

    private static byte[] flat(List<Entry> rows) {
        return new Encoder()
                .list(rows, (row, out) -> out.bytes(row.key()).bytes(row.value()))
                .toBytes();
    }

    private static byte[] key(int number) {
        return new Encoder().i64(number).toBytes();
    }
}
