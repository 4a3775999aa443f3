package dev.stillframe.core.group.state;

import static dev.stillframe.core.group.state.RandomRows.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ChunksTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void aLargeValueIsSpreadOverChunks() {
        Snapshot snapshot = RandomRows.snapshot(random, 10_000, 3 << 20);
        for (int i = 0; i < Chunks.count(snapshot); i++) {
            assertThat(chunk(snapshot, i).length).isLessThan(Chunks.CHUNK_BYTES * 11 / 10);
        }
        Snapshot rebuilt = RandomRows.throughChunks(snapshot);
        assertThat(rebuilt.bytes()).isEqualTo(snapshot.bytes());
        assertThat(RandomScan.everything().on(rebuilt))
                .isEqualTo(RandomScan.everything().on(snapshot));
    }

    @Test
    void aChunkMayEndAnywhereAroundABlobOrANode() {
        Draft draft = Snapshot.EMPTY.edit();
        for (int id = 0; id < Leaf.MAX_ROWS + 2; id++) {
            draft.put(key(1, id), new byte[id >= Leaf.MAX_ROWS - 1 ? 300 : 0]);
        }
        byte[] last = key(1, Leaf.MAX_ROWS + 1);
        for (int slack = 0; slack < 2_200; slack += 3) {
            draft.put(key(1, 0), new byte[Chunks.CHUNK_BYTES - slack]);
            assertThat(RandomRows.throughChunks(draft.commit()).get(last)).hasSize(300);
        }
    }

    @Test
    void damageIsAlwaysReportedAsMalformed() throws IOException {
        Draft draft = Snapshot.EMPTY.edit();
        for (int id = 0; id < 100; id++) {
            draft.put(key(1, random.nextInt(500)), RandomRows.bytes(random, id == 50 ? 300 : random.nextInt(4)));
        }
        Snapshot snapshot = draft.commit();
        byte[] chunk = chunk(snapshot, 0);
        for (int round = 0; round < 5_000; round++) {
            ChunkReader reader = new ChunkReader();
            Decoder damaged = new Decoder(RandomRows.mutate(chunk, random));
            try {
                reader.read(damaged);
                // Only another spelling of the same numbers can pass.
                assertThat(chunk(reader.finish(snapshot.rootHash()), 0)).isEqualTo(chunk);
            } catch (MalformedException expected) {
                assertThat(expected).message().isNotBlank();
            }
        }
    }

    @Test
    void refusesEndlessNesting() {
        Encoder nested = new Encoder();
        for (int depth = 0; depth < 100; depth++) {
            nested.u8(Subtree.INNER).u8(0).u8(0);
        }
        assertThatThrownBy(() -> new ChunkReader().read(new Decoder(nested.toBytes())))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("too deep");
    }

    @Test
    void refusesAnUnbalancedTree() {
        Subtree deeper = new Inner(Page.EMPTY, new Subtree[] {Leaf.EMPTY});
        Subtree root = new Hasher().hash(Inner.above(new Subtree.Split(Leaf.EMPTY, key(1, 1), deeper)));
        assertThatThrownBy(() -> RandomRows.throughChunks(new Snapshot(root)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("different depths");
    }

    private static byte[] chunk(Snapshot snapshot, int index) {
        Encoder out = new Encoder();
        Chunks.write(snapshot, index, out);
        return out.toBytes();
    }
}
