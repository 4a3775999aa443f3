package dev.stillframe.core.reads.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.state.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
    private static final long ROOMY_BYTES = 1L << 30;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void wholeTablesAnswerEveryLookupAndScanAtEveryFrameOfTheWindow(int seed, boolean hashing) {
        StoreModel model = new StoreModel(ROOMY_BYTES, seed == 3 ? 60_000 : 6000, seed);
        model.hashing = hashing;
        // The largest has tables of several branches.
        IntStream.range(0, seed == 3 ? 8 : 1).forEach(_ -> model.block(seed == 3 ? 30_000 : 3000, 0));
        model.fillAll();
        Cursor cursor = model.store.cursor();
        int first = model.height();
        for (int block = 0; block < 300; block++) {
            model.block(model.random.nextInt(400), block < 150 ? 10 : 97);
            model.group.forgetBefore(10L * (model.height() - 5));
            for (int read = 0; read < 20; read++) {
                int height = Math.max(first, model.height() - 1 - model.random.nextInt(5));
                long frame = 10L * height + model.random.nextInt(10);
                byte[] key = model.anyKey();
                cursor.expect(0, key, key.length);
                if (read % 3 != 0) {
                    cursor.prefetch();
                }
                assertThat(cursor.heightAt(0, frame)).isEqualTo(height);
                assertThat(StoreModel.checkFind(cursor, key, model.states.get(height), frame))
                        .isTrue();
                assertThat(model.checkScan(cursor, model.random, model.states.get(height), frame))
                        .isTrue();
            }
            cursor.prefetch();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64 << 10, 300 << 10, 4 << 20})
    void aStoreThatIsShortOfRoomIsNeverWrongAndKeepsItsBound(int bytes) {
        StoreModel model = new StoreModel(bytes, 1500, bytes);
        Cursor cursor = model.store.cursor();
        int known = 0;
        for (int block = 0; block < 1000; block++) {
            model.block(model.random.nextInt(30), 30);
            model.fill(model.random.nextInt(3), 1 + model.random.nextInt(40));
            model.group.forgetBefore(10L * (model.height() - 8));
            if (block % 200 == 199) {
                model.group.dropWhole(model.group.table(StoreModel.TABLES[block % 3]));
            }
            for (int read = 0; read < 30; read++) {
                int height = Math.max(1, model.height() - model.random.nextInt(11));
                byte[] key = model.anyKey();
                if (StoreModel.checkFind(cursor, key, model.states.get(height), 10L * height)) {
                    known++;
                } else {
                    model.store.offer(0, key, model.states.get(height).get(key), 10L * height);
                }
                model.checkScan(cursor, model.random, model.states.get(height), 10L * height);
            }
            assertThat(model.store.usedBytes()).isLessThanOrEqualTo(model.store.capacityBytes());
        }
        assertThat(known).isGreaterThanOrEqualTo(bytes < 300 << 10 ? 0 : 3000);
    }

    @Test
    void anOfferedRowIsKeptUpToDateAndAStaleOneIsRefused() {
        StoreModel model = new StoreModel(1 << 20, 1, 0);
        GroupRows group = model.group;
        Cursor cursor = model.store.cursor();
        byte[] kept = StoreModel.key(0, 1);
        byte[] stale = StoreModel.key(0, 2);
        model.store.offer(0, kept, null, 10);
        group.apply(
                20,
                new Changes.Builder()
                        .put(kept, new byte[] {7})
                        .put(stale, new byte[] {8})
                        .build());
        model.store.offer(0, stale, null, 10);

        assertThat(cursor.find(0, kept, kept.length, 19)).isEqualTo(Cursor.Found.ABSENT);
        assertThat(cursor.find(0, kept, kept.length, 20)).isEqualTo(Cursor.Found.FOUND);
        assertThat(cursor.buffer()[cursor.offset()]).isEqualTo((byte) 7);
        assertThat(cursor.find(0, kept, kept.length, 21)).isEqualTo(Cursor.Found.UNKNOWN);
        assertThat(cursor.find(0, stale, stale.length, 20)).isEqualTo(Cursor.Found.UNKNOWN);
    }

    @Test
    void aFullStoreGivesUpHotRowsOnlyAsFastAsItTakesOthers() {
        StoreModel model = new StoreModel(16 << 20, 1, 0);
        long least = Long.MAX_VALUE;
        for (int offer = 0; offer < 200_000; offer++) {
            byte[] key = StoreModel.key(0, model.random.nextInt(1 << 24));
            model.store.offer(0, key, new byte[200], 10);
            model.store.offer(0, key, new byte[200], 10);
            least = offer < 100_000 ? least : Math.min(least, model.store.hotBytes());
        }
        assertThat(least).isGreaterThan(model.store.capacityBytes() * 3 / 4);
    }

    @Test
    void memoryStaysLevelUnderEndlessUpdatesAndAllComesBack() {
        StoreModel model = new StoreModel(ROOMY_BYTES, 2000, 5);
        model.fillAll();
        long settled = 0;
        for (int block = 0; block < 1200; block++) {
            model.block(100, 30);
            model.group.forgetBefore(10L * (model.height() - 20));
            settled = block == 400 ? model.store.cells.usedBytes() : settled;
        }
        assertThat(model.store.cells.usedBytes()).isLessThan(settled * 5 / 4);

        model.group.stop();
        assertThat(model.store.cells.usedBytes()).isZero();
        assertThat(model.store.heapBytes()).isZero();
    }

    @Test
    void aLimitShrinksTheStoreAndWhatIsLeftIsRight() {
        StoreModel model = new StoreModel(64 << 20, 60_000, 3);
        model.fillAll();
        IntStream.range(0, 100).forEach(_ -> model.block(1000, 0));
        long limit = model.store.usedBytes() / 3;
        model.store.limit(limit);
        assertThat(model.store.usedBytes()).isLessThanOrEqualTo(limit);

        model.store.limit(Long.MAX_VALUE);
        model.fillAll();
        Cursor cursor = model.store.cursor();
        for (int read = 0; read < 1000; read++) {
            assertThat(StoreModel.checkFind(cursor, model.anyKey(), model.states.getLast(), 10L * model.height()))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lanesAreNeverWrongWhileTheWriterReusesMemoryUnderThem(boolean hashing) throws Exception {
        record Published(Snapshot state, long frame) {}
        StoreModel model = new StoreModel(2 << 20, 300, 9);
        model.hashing = hashing;
        model.fillAll();
        AtomicReference<Published> newest = new AtomicReference<>(new Published(Snapshot.EMPTY, 10));
        AtomicBoolean done = new AtomicBoolean();
        AtomicLong known = new AtomicLong();
        List<Future<?>> lanes = new ArrayList<>();
        try (var threads = Executors.newFixedThreadPool(2)) {
            for (int lane = 0; lane < 2; lane++) {
                SplittableRandom draws = new SplittableRandom(lane);
                lanes.add(threads.submit(() -> {
                    Cursor cursor = model.store.cursor();
                    while (!done.get()) {
                        Published at = newest.get();
                        byte[] key = StoreModel.key(draws.nextInt(3), draws.nextInt(300));
                        cursor.expect(0, key, key.length);
                        cursor.prefetch();
                        known.addAndGet(StoreModel.checkFind(cursor, key, at.state(), at.frame()) ? 1 : 0);
                        model.checkScan(cursor, draws, at.state(), at.frame());
                    }
                }));
            }
            try {
                for (int block = 0;
                        block < 5000 || (known.get() < 1000 && !lanes.getFirst().isDone());
                        block++) {
                    model.block(20, block / 100 % 2 * 90);
                    newest.set(new Published(model.states.getLast(), 10L * model.height()));
                    model.group.forgetBefore(10L * (model.height() - 1));
                }
            } finally {
                done.set(true);
            }
        }
        for (Future<?> lane : lanes) {
            lane.get();
        }
    }
}
