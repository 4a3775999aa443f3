package dev.stillframe.core.group.state;

import static dev.stillframe.core.group.state.RandomRows.key;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ProofTest {
    private final RandomGenerator random = new SplittableRandom(1);
    private final Snapshot snapshot = RandomRows.snapshot(random, 4_000, 1_000);

    @Test
    void provesWhatWasReadAndNeverAnswersWrongly() {
        int refused = 0;
        for (int round = 0; round < 100; round++) {
            Witness witness = new Witness(snapshot);
            List<Function<Rows, Object>> reads = randomReads(random.nextInt(6));
            reads.forEach(read -> assertThat(read.apply(witness)).isEqualTo(read.apply(snapshot)));

            ProvenRows proven = ProvenRows.parse(witness.toBytes());
            assertThat(proven.rootHash()).isEqualTo(snapshot.rootHash());
            reads.forEach(read -> assertThat(read.apply(proven)).isEqualTo(read.apply(snapshot)));
            for (Function<Rows, Object> other : randomReads(20)) {
                try {
                    assertThat(other.apply(proven)).isEqualTo(other.apply(snapshot));
                } catch (MalformedException _) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(500);
    }

    @Test
    void provesThatAnEmptyStateIsEmpty() {
        Witness witness = new Witness(Snapshot.EMPTY);
        assertThat(witness.get(key(1, 1))).isNull();
        ProvenRows proven = ProvenRows.parse(witness.toBytes());
        assertThat(proven.rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
        assertThat(RandomScan.everything().on(proven)).isEmpty();
    }

    @Test
    void hidesTheValuesOfNeighbours() {
        Draft draft = Snapshot.EMPTY.edit();
        draft.put(key(1, 1), "shown".getBytes(ISO_8859_1));
        draft.put(key(1, 2), "secret".getBytes(ISO_8859_1));
        Witness witness = new Witness(draft.commit());
        witness.scan(key(1, 0), key(1, 9), 1, Long.MAX_VALUE, false);

        assertThat(new String(witness.toBytes(), ISO_8859_1)).contains("shown").doesNotContain("secret");
        ProvenRows proven = ProvenRows.parse(witness.toBytes());
        assertThatThrownBy(() -> proven.get(key(1, 2))).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> RandomScan.everything().on(proven)).isInstanceOf(MalformedException.class);
    }

    @Test
    void changingAnyByteFailsOrChangesTheRoot() {
        byte[] proof = smallProof();
        for (int at = 0; at < proof.length; at++) {
            for (int flip : new int[] {0x01, 0x80}) {
                byte[] changed = proof.clone();
                changed[at] ^= (byte) flip;
                assertThat(passes(changed)).as("byte %d", at).isFalse();
            }
        }
    }

    @Test
    void soDoesDroppingOrAddingBytes() {
        byte[] proof = smallProof();
        assertThat(passes(Arrays.copyOf(proof, proof.length + 1))).isFalse();
        for (int round = 0; round < 3_000; round++) {
            assertThat(passes(RandomRows.mutate(proof, random))).isFalse();
        }
    }

    @Test
    void refusesASecondSpelling() {
        assertThat(ProvenRows.parse(new byte[] {Subtree.LEAF, 0, 0}).rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
        assertThatThrownBy(() -> ProvenRows.parse(new byte[] {Subtree.LEAF, (byte) 0x80, 0, 0}))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("canonical");
    }

    @Test
    void refusesEndlessNesting() {
        Encoder nested = new Encoder();
        for (int depth = 0; depth < 100_000; depth++) {
            nested.u8(Subtree.INNER).u8(0).u8(0);
        }
        assertThatThrownBy(() -> ProvenRows.parse(nested.toBytes()))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("too deep");
    }

    private byte[] smallProof() {
        Witness witness = new Witness(snapshot);
        assertThat(witness.scan(key(1, 500), key(1, 900), 3, Long.MAX_VALUE, true))
                .hasSize(3);
        assertThat(passes(witness.toBytes())).isTrue();
        return witness.toBytes();
    }

    private boolean passes(byte[] proof) {
        try {
            return Arrays.equals(ProvenRows.parse(proof).rootHash(), snapshot.rootHash());
        } catch (MalformedException _) {
            return false;
        }
    }

    private List<Function<Rows, Object>> randomReads(int count) {
        List<Function<Rows, Object>> reads = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] key = key(random);
            RandomScan scan = RandomScan.draw(random);
            reads.add(random.nextBoolean() ? rows -> Arrays.toString(rows.get(key)) : scan::on);
        }
        return reads;
    }
}
