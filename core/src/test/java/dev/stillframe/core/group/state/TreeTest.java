package dev.stillframe.core.group.state;

import static dev.stillframe.core.group.state.RandomRows.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeTest {
    private static final byte[] VALUE = new byte[10];

    private record Version(Snapshot snapshot, TreeMap<byte[], byte[]> model) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyVersionAgreesWithASortedMapWhileTheTreeGrowsAndEmpties(int seed) {
        var random = new SplittableRandom(seed);
        var model = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        List<Version> versions = new ArrayList<>();
        Draft draft = Snapshot.EMPTY.edit();
        for (int step = 0; step < 8_000 || !model.isEmpty(); step++) {
            byte[] key = key(random);
            if (random.nextInt(10) < (step < 8_000 ? 8 : 2)) {
                model.put(key, RandomRows.value(random));
                draft.put(key, model.get(key));
            } else {
                key = step < 8_000 ? key : Objects.requireNonNullElse(model.ceilingKey(key), model.firstKey());
                model.remove(key);
                draft.delete(key);
            }
            byte[] probe = key(random);
            assertThat(draft.get(probe)).isEqualTo(model.get(probe));
            if (random.nextInt(20) == 0) {
                RandomScan scan = RandomScan.draw(random);
                assertThat(scan.on(draft)).isEqualTo(scan.on(model));
            }
            if (random.nextInt(500) == 0) {
                versions.add(new Version(draft.commit(), new TreeMap<>(model)));
                draft = random.nextBoolean() ? draft : draft.commit().edit();
            }
        }
        assertThat(draft.commit().rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
        for (Version version : versions) {
            assertThat(RandomScan.everything().on(version.snapshot()))
                    .isEqualTo(RandomScan.everything().on(version.model()));
            leafDepth(version.snapshot().root());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void neitherCommitsNorRestoringChangeTheShape(int seed) {
        var random = new SplittableRandom(seed);
        Draft once = Snapshot.EMPTY.edit();
        Draft often = Snapshot.EMPTY.edit();
        for (int step = 1; step <= 30_000; step++) {
            byte[] key = key(random);
            byte[] value = RandomRows.value(random);
            boolean put = random.nextInt(20) < (step < 8_000 ? 18 : 1);
            for (Draft draft : List.of(once, often)) {
                if (put) {
                    draft.put(key, value);
                } else {
                    draft.delete(key);
                }
            }
            if (step % 3 == 0) {
                often = (step % 999 == 0 ? RandomRows.throughChunks(often.commit()) : often.commit()).edit();
            }
        }
        assertThat(often.commit().rootHash()).isEqualTo(once.commit().rootHash());
        assertThat(often.commit().bytes()).isEqualTo(once.commit().bytes());
    }

    @Test
    void neitherKeptPreimagesNorAbandonedDraftsChangeTheHash() {
        var random = new SplittableRandom(1);
        Snapshot lean = Snapshot.EMPTY;
        Snapshot mixed = Snapshot.EMPTY;
        for (int round = 0; round < 2_000; round++) {
            if (random.nextInt(4) == 0) {
                written(mixed.edit(), random.nextLong());
            }
            long seed = random.nextLong();
            lean = written(lean.edit(false), seed);
            mixed = written(mixed.edit(random.nextInt(8) > 0), seed);

            assertThat(mixed.rootHash()).isEqualTo(lean.rootHash());
            assertThat(mixed.bytes()).isEqualTo(lean.bytes());
        }
    }

    private static Snapshot written(Draft draft, long seed) {
        var random = new SplittableRandom(seed);
        for (int i = 0; i < 4; i++) {
            draft.put(key(random), RandomRows.value(random));
            draft.delete(key(random));
        }
        return draft.commit();
    }

    /** Replicas of different releases must agree, so a change here needs a new checkpoint version. */
    @Test
    void theHashAndSizeOfAKnownTreeNeverChange() {
        Snapshot snapshot = RandomRows.snapshot(new Random(1), 5_000, 1_000);
        assertThat(HexFormat.of().formatHex(snapshot.rootHash()) + " " + snapshot.bytes())
                .isEqualTo("b475d4c273aa26d698486c46bb7ddd45a5638324b2f71298b532b6c9f8338947 544289");
    }

    @Test
    void copyingValuesWritesWhatGetWould() {
        var random = new SplittableRandom(1);
        for (Snapshot snapshot : List.of(Snapshot.EMPTY, RandomRows.snapshot(random, 5_000, 0))) {
            for (int count = 0; count < 50; count++) {
                byte[][] keys = new byte[count + 1][];
                Encoder expected = new Encoder();
                RowBatch rows = new RowBatch();
                Encoder batched = new Encoder();
                for (int i = 0; i < count; i++) {
                    keys[i] = key(random);
                    expected.optionalBytes(snapshot.get(keys[i]));
                    rows.add(snapshot, keys[i]);
                }
                for (int i = 0; i < count; i++) {
                    rows.copyValue(i, batched);
                }
                assertThat(batched.toBytes()).isEqualTo(expected.toBytes());
            }
        }
    }

    @Test
    void anAscendingLoadFillsItsLeavesEvenBeforeAnotherTable() {
        assertThat(rowsPerLeaf(id -> id)).isGreaterThan(Leaf.MAX_ROWS * 0.95);
    }

    @Test
    void aDescendingLoadFillsThemByHalf() {
        assertThat(rowsPerLeaf(id -> id < Leaf.MAX_ROWS ? id : 1_000_000 - id)).isGreaterThan(Leaf.MAX_ROWS * 0.45);
    }

    @Test
    void aQueueLeavesNothingBehind() {
        Draft draft = Snapshot.EMPTY.edit();
        for (int id = 0; id < 100_000; id++) {
            draft.put(key(1, id), VALUE);
            draft.delete(key(1, id - 100));
        }
        assertThat(leaves(draft.commit().root())).isLessThanOrEqualTo(100 / Leaf.MAX_ROWS + 2);
        assertThat(leafDepth(draft.commit().root())).isEqualTo(1);
    }

    @Test
    void thinningOutMergesLeaves() {
        Draft draft = Snapshot.EMPTY.edit();
        for (int id = 0; id < 30_000; id++) {
            draft.put(key(1, id), VALUE);
        }
        for (int id = 0; id < 30_000; id++) {
            if (id % 30 != 0) {
                draft.delete(key(1, id));
            }
        }
        assertThat(1_000 / leaves(draft.commit().root())).isGreaterThan(Leaf.MAX_ROWS / 4);
    }

    @Test
    void copiedBytesAreWhatOnlyTheOldSnapshotHolds() {
        Draft first = RandomRows.snapshot(new SplittableRandom(1), 5_000, 0).edit();
        first.put(key(9, 1), new byte[100_000]);
        assertThat(first.copiedBytes()).isBetween(1L, 30_000L);

        Draft neighbour = first.commit().edit();
        neighbour.delete(key(9, 2));
        assertThat(neighbour.copiedBytes()).isZero();
        neighbour.put(key(9, 2), VALUE);
        assertThat(neighbour.copiedBytes()).isBetween(1L, 30_000L);

        Draft removal = first.commit().edit();
        removal.delete(key(9, 1));
        assertThat(removal.copiedBytes()).isBetween(100_000L, 130_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void callersCannotChangeAStoredValue(int length) {
        byte[] given = new byte[length];
        Draft draft = Snapshot.EMPTY.edit();
        draft.put(key(1, 1), given);
        given[0] = 1;
        draft.get(key(1, 1))[0] = 2;
        assertThat(draft.get(key(1, 1))).isEqualTo(new byte[length]);
    }

    @Test
    void refusesAKeyThatIsTooLong() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Snapshot.EMPTY.edit().put(new byte[Rows.MAX_KEY_BYTES + 1], VALUE));
    }

    private static double rowsPerLeaf(LongUnaryOperator order) {
        Draft draft = Snapshot.EMPTY.edit();
        for (int id = 0; id < 3; id++) {
            draft.put(key(2, id), VALUE);
        }
        for (int id = 0; id < 20_000; id++) {
            draft.put(key(1, order.applyAsLong(id)), VALUE);
        }
        return 20_000.0 / leaves(draft.commit().root());
    }

    private static int leaves(Subtree node) {
        return node instanceof Inner inner
                ? Arrays.stream(inner.children()).mapToInt(TreeTest::leaves).sum()
                : 1;
    }

    /** Also asserts that all leaves share it. */
    private static int leafDepth(Subtree node) {
        if (!(node instanceof Inner inner)) {
            return 0;
        }
        int[] depths = Arrays.stream(inner.children())
                .mapToInt(TreeTest::leafDepth)
                .distinct()
                .toArray();
        assertThat(depths).hasSize(1);
        return depths[0] + 1;
    }
}
