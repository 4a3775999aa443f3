package dev.stillframe.core.reads.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.reads.store.Cursor.Found;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link StoreTest} checks the answers that come through hash indexes. This checks that they do, and when. */
class HashIndexTest {
    private static final int KEYS = 20_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nearlyEveryRowIsFoundWithoutTheBranchesWhileTablesGrowAndChange(int seed) {
        StoreModel model = new StoreModel(1L << 30, KEYS, seed);
        model.fillAll();
        for (int round = 0; round < 12; round++) {
            model.block(round * 1000, 10);
            readAndHash(model);
            model.block(100, 10);
            model.group.forgetBefore(10L * model.height());
        }
        int rows = 0;
        int found = 0;
        for (int read = 0; read < 10_000; read++) {
            byte[] key = model.anyKey();
            rows += model.states.getLast().get(key) == null ? 0 : 1;
            found += findByHash(model, key) == Found.FOUND ? 1 : 0;
        }
        assertThat(found).isBetween(rows * 97 / 100, rows);
    }

    @Test
    void aRowThatWasDeletedBeforeTheIndexCameIsStillThereInOlderFrames() {
        StoreModel model = new StoreModel(1 << 20, 1, 0);
        model.fillAll();
        byte[] key = StoreModel.key(0, 1);
        model.group.apply(20, new Changes.Builder().put(key, new byte[] {7}).build());
        model.group.apply(30, new Changes.Builder().delete(key).build());
        Cursor cursor = model.store.cursor();
        assertThat(cursor.find(0, key, key.length, 30)).isEqualTo(Found.ABSENT);
        model.store.hashIndexes().buildAll();

        assertThat(tableOf(model, key).hash).isNotNull();
        assertThat(cursor.find(0, key, key.length, 20)).isEqualTo(Found.FOUND);
        assertThat(cursor.find(0, key, key.length, 31)).isEqualTo(Found.UNKNOWN);
    }

    @Test
    void aHandleServesOnlyTheFramesOfAnIndexThatIsStillThere() {
        StoreModel model = new StoreModel(1 << 20, 1, 0);
        model.fillAll();
        byte[] key = StoreModel.key(0, 1);
        long word = StoreModel.wordOf(key);
        model.group.apply(20, new Changes.Builder().put(key, new byte[] {7}).build());
        Cursor cursor = model.store.cursor();
        assertThat(cursor.find(0, key, key.length, 20)).isEqualTo(Found.FOUND);
        model.store.hashIndexes().buildAll();
        var handle = new TableHandle(0, StoreModel.TABLES[0]);

        for (int read = 0; read < 3; read++) {
            assertThat(cursor.find(handle, word, 20)).isNotNull();
        }
        assertThat(cursor.find(handle, word, 21)).isNull();
        tableOf(model, key).dropHash();
        assertThat(cursor.find(handle, word, 20)).isNull();
    }

    @Test
    void longKeysWithOneHashAreToldApartAndOutliveEachOther() {
        Map<Long, Integer> seen = new HashMap<>();
        Integer earlier = null;
        int number = 0;
        while (earlier == null) {
            byte[] key = StoreModel.key(1, ++number);
            earlier = seen.put(Bucket.wordOf(key, key.length, Long.BYTES), number);
        }
        byte[] one = StoreModel.key(1, earlier);
        byte[] other = StoreModel.key(1, number);
        StoreModel model = new StoreModel(1 << 20, 1, 0);
        model.fillAll();
        readAndHash(model);
        Cursor cursor = model.store.cursor();
        model.group.apply(20, new Changes.Builder().put(one, new byte[600]).build());
        assertThat(cursor.find(0, other, other.length, 20)).isEqualTo(Found.ABSENT);

        model.group.apply(30, new Changes.Builder().put(other, new byte[700]).build());
        assertThat(cursor.find(0, other, other.length, 30)).isEqualTo(Found.FOUND);
        model.group.apply(40, new Changes.Builder().delete(other).build());
        assertThat(cursor.find(0, other, other.length, 40)).isEqualTo(Found.ABSENT);
        assertThat(cursor.find(0, one, one.length, 40)).isEqualTo(Found.FOUND);
        assertThat(cursor.length()).isEqualTo(600);
    }

    @Test
    void aTableThatIsOnlyScannedGetsNone() {
        StoreModel model = new StoreModel(1L << 30, 1000, 0);
        model.block(1000, 0);
        model.fillAll();
        Cursor cursor = model.store.cursor();
        IntStream.range(0, 1000)
                .forEach(_ -> model.checkScan(cursor, model.random, model.states.getLast(), 10L * model.height()));
        model.store.hashIndexes().buildAll();
        assertThat(model.store.hashIndexes().sizeBytes()).isZero();
    }

    @Test
    void aTableThatIsChangedMoreThanItIsReadLosesItsIndex() {
        StoreModel model = new StoreModel(1L << 30, 1000, 0);
        model.hashing = false;
        model.fillAll();
        readAndHash(model);
        model.store.hashIndexes().review();
        assertThat(model.store.hashIndexes().sizeBytes()).isPositive();

        for (int block = 0; block < 3000; block++) {
            model.block(1, 0);
        }
        model.store.hashIndexes().review();
        assertThat(model.store.hashIndexes().step()).isFalse();
        assertThat(model.store.hashIndexes().sizeBytes()).isZero();
    }

    @Test
    void indexesGoBeforeAnyRowDoes() {
        StoreModel model = new StoreModel(64 << 20, 200_000, 0);
        model.hashing = false;
        IntStream.range(0, 20).forEach(_ -> model.block(10_000, 0));
        model.fillAll();
        model.group.forgetBefore(10L * model.height());
        long rowBytes = model.store.usedBytes();
        readAndHash(model);
        long hashBytes = model.store.hashIndexes().sizeBytes();

        model.store.limit(rowBytes * 100 / 90);
        assertThat(model.store.hashIndexes().sizeBytes()).isLessThan(hashBytes);
        assertThat(Arrays.stream(StoreModel.TABLES))
                .allMatch(id -> model.group.table(id).unfilledFrom() == null);
    }

    @Test
    void theEditsOfATableThatRanOutOfRoomSpoilNoOtherThatTakesItsMemory() {
        StoreModel model = new StoreModel(256 << 10, 1, 0);
        model.hashing = false;
        model.fillAll();
        byte[] first = StoreModel.key(0, 0);
        Cursor cursor = model.store.cursor();
        cursor.find(0, first, first.length, 10);
        model.store.hashIndexes().buildAll();
        byte[] value = new byte[400];
        Arrays.fill(value, (byte) 0x55);
        Changes.Builder block = new Changes.Builder();
        IntStream.range(0, 1000).forEach(row -> block.put(StoreModel.key(0, row), value));
        List<byte[]> others = IntStream.range(0, 300)
                .mapToObj(row -> StoreModel.key(1, row))
                .sorted(Arrays::compareUnsigned)
                .toList();
        others.forEach(key -> block.put(key, value));
        model.group.apply(20, block.build());

        assertThat(cursor.find(0, first, first.length, 20)).isEqualTo(Found.UNKNOWN);
        for (byte[] key : others) {
            assertThat(cursor.find(0, key, key.length, 20)).isEqualTo(Found.FOUND);
            assertThat(Arrays.copyOfRange(cursor.buffer(), cursor.offset(), cursor.offset() + cursor.length()))
                    .isEqualTo(value);
        }
    }

    private static void readAndHash(StoreModel model) {
        Cursor cursor = model.store.cursor();
        for (int read = 0; read < 1000; read++) {
            StoreModel.checkFind(cursor, model.anyKey(), model.states.getLast(), 10L * model.height());
        }
        model.store.hashIndexes().buildAll();
    }

    private static Found findByHash(StoreModel model, byte[] key) {
        Cells cells = model.store.cells;
        return new HashReader(cells, model.store.position.leaf, new Lines(cells))
                .find(tableOf(model, key).hash, key, key.length, 10L * model.height());
    }

    private static Table tableOf(StoreModel model, byte[] key) {
        return model.group.table(Table.idOf(key, key.length));
    }
}
