package dev.stillframe.core.group.state;

import static dev.stillframe.core.group.state.PagedState.assertSame;
import static dev.stillframe.core.group.state.PagedState.rows;
import static dev.stillframe.core.group.state.PagedState.writes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.group.log.FusedDisk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageFilesTest {
    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void aPagedTreeEqualsOneInMemoryThroughCleaningAndCrashes() throws IOException {
        crashRepeatedly(1, 120, 600);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void theSameHoldsForLongerLives(int seed) throws IOException {
        crashRepeatedly(seed, 25, 1_200);
    }

    /** Writes, reads and sweeps fall between the slices of saves, and the disk fails at any step. */
    private void crashRepeatedly(int seed, int lives, int mostSteps) throws IOException {
        var random = new SplittableRandom(seed);
        List<Snapshot> inMemory = new ArrayList<>(List.of(Snapshot.EMPTY));
        long[] durableHeight = {0};
        for (int life = 0; life < lives; life++) {
            var fused = new FusedDisk(disk);
            var paged = new PagedState(fused);
            assertThat(paged.height).isGreaterThanOrEqualTo(durableHeight[0]);
            inMemory.subList((int) paged.height + 1, inMemory.size()).clear();
            assertSame(paged.state, inMemory.getLast());
            fused.blowAfter(random.nextInt(mostSteps));
            try {
                while (true) {
                    var writes = writes(random.nextLong(), random.nextInt(20), life % 8 < 6 ? 20 : 95);
                    inMemory.add(PagedState.after(inMemory.getLast(), writes));
                    assertThat(paged.write(writes).state.rootHash())
                            .isEqualTo(inMemory.getLast().rootHash());
                    RandomScan scan = RandomScan.draw(random);
                    assertThat(DiskWaits.allowed(() -> scan.on(paged.state))).isEqualTo(scan.on(inMemory.getLast()));
                    if (random.nextInt(20) == 0) {
                        paged.checkpoints.spill(paged.state, paged.height);
                    } else if (!paged.step()) {
                        long height = paged.height;
                        paged.beginSave(() -> durableHeight[0] = height);
                    }
                }
            } catch (UncheckedIOException _) {
                if (random.nextInt(4) > 0) {
                    disk.crash(random);
                }
            }
        }
        assertThat(disk.list()).doesNotContain(PageFile.nameOf(1));
    }

    @Test
    void aCheckpointAppendsOnlyWhatHasChanged() throws IOException {
        var paged = new PagedState(disk)
                .write(rows(0, 10_000, 50))
                .write(rows(0, 16, 20_000))
                .save();
        long before = paged.bytesOnDisk();

        paged.write(rows(5, 6, 40)).save();

        assertThat(paged.bytesOnDisk() - before).isBetween(1L, 4_000L);
    }

    @Test
    void overwritesKeepTheFilesInProportionAndAnOldSnapshotWhole() throws IOException {
        var random = new SplittableRandom(1);
        var paged = new PagedState(disk).write(rows(0, 10_000, 50)).save();
        Snapshot pinned = new PagedState(disk.copy()).state;
        Snapshot first = paged.state;
        List<String> firstFiles = paged.pageFiles();

        for (int round = 0; round < 300; round++) {
            paged.write(rows -> random.ints(10, 0, 10_000)
                    .forEach(id -> rows.put(RandomRows.key(1, id), RandomRows.bytes(random, 50))));
            assertThat(paged.save().bytesOnDisk()).isLessThan(10_000 * 66 * 5 / 2);
        }

        assertThat(paged.pageFiles()).doesNotContainAnyElementsOf(firstFiles);
        assertSame(first, pinned);
    }

    /** A replica on a half-full disk would drop the copy, and write all of its own pages again. */
    @Test
    void aPeersStateThatIsBeingCopiedIsNoReasonToClean() throws IOException {
        var paged = new PagedState(disk).write(rows(0, 10_000, 50)).save();
        long before = paged.bytesOnDisk();
        Snapshot peers = PagedState.after(Snapshot.EMPTY, rows(0, 10_000, 51));

        ChunkReader copy = paged.checkpoints.pages().beginCopy(Snapshot.EMPTY, 2);
        for (int index = 0; index < Chunks.count(peers); index++) {
            var chunk = new Encoder();
            Chunks.write(peers, index, chunk);
            copy.read(new Decoder(chunk.toBytes()));
        }

        assertThat(paged.bytesOnDisk()).isGreaterThan(before * 3 / 2);
        assertThat(paged.checkpoints.isWorthCompacting()).isFalse();
    }

    /** A long replay waits for that. */
    @Test
    void cleaningEndsHoweverSmallTheFilesAre() throws IOException {
        var paged = new PagedState(disk, 0, 128).write(rows(0, 4_000, 50)).save();
        for (int round = 0; round < 400; round++) {
            int id = round * 997 % 4_000;
            paged.write(rows(id, id + 1, 40)).save();
        }

        for (int saves = 0; saves < 200 && paged.checkpoints.pages().areMostlyDead(); saves++) {
            paged.save();
        }

        assertThat(paged.checkpoints.pages().areMostlyDead()).isFalse();
    }

    @Test
    void deletedRowsGiveTheirRoomBackInSmallSteps() throws IOException {
        var paged = new PagedState(disk).write(rows(0, 2_000, 1_000)).save();
        paged.write(rows -> {
            for (int id = 0; id < 2_000; id++) {
                if (id % 4 > 0) {
                    rows.delete(RandomRows.key(1, id));
                }
            }
        });

        int saves = 0;
        while (paged.save().checkpoints.pages().wantsCleaning()) {
            assertThat(++saves).isLessThan(100);
        }

        assertThat(saves).isGreaterThan(5);
        assertThat(paged.bytesOnDisk()).isLessThan(500 * 1_016 * 5 / 2);
    }

    @Test
    void aDiscardReplacesEveryFileOnceInLittleRoomAndThroughRestarts() throws IOException {
        var paged = new PagedState(disk).write(rows(0, 10_000, 50)).save();
        List<String> oldFiles = paged.pageFiles();
        long oldBytes = paged.bytesOnDisk();
        paged.write(rows -> rows.put(PagedState.DISCARDED, new byte[1]));
        List<String> expected = PagedState.allRows(paged.state);

        for (int saves = 0; paged.save().checkpoints.pages().wantsCleaning(); saves++) {
            assertThat(saves).isLessThan(100);
            assertThat(paged.bytesOnDisk()).isLessThan(oldBytes * 3 / 2);
            paged = new PagedState(disk);
        }

        assertThat(paged.pageFiles()).doesNotContainAnyElementsOf(oldFiles);
        assertThat(PagedState.allRows(new PagedState(disk).state)).isEqualTo(expected);
    }

    @Test
    void aSaveEndsEvenIfItMustMoveMoreThanASliceOutOfDeletedFiles() throws IOException {
        new PagedState(disk).write(rows(0, 5_000, 50)).save();
        var paged = new PagedState(disk);
        Snapshot stale = PagedState.after(paged.state, rows(4_999, 5_000, 50));
        paged.write(rows(0, 5_000, 40)).save().state = stale;

        paged.beginSave(() -> {});

        for (int steps = 0; paged.step(); steps++) {
            assertThat(steps).isLessThan(100);
        }
        assertSame(new PagedState(disk).state, stale);
    }

    @Test
    void aStartReadsOnlyTheResidentRows() throws IOException {
        new PagedState(disk)
                .write(rows(0, 20_000, 50))
                .write(rows -> rows.put(new byte[] {0, 1, 5}, new byte[300]))
                .save();

        var restarted = new PagedState(disk);

        assertThat(restarted.checkpoints.cache().loads()).isLessThan(8);
        assertThat(restarted.state.get(new byte[] {0, 1, 5})).hasSize(300);
    }

    @Test
    void aBackupGoesFromPagesToPagesPastTheCache() throws IOException {
        var paged = new PagedState(disk)
                .write(writes(1, 6_000, 10))
                .write(rows(0, 2, 600_000))
                .save();
        var checkpoint = new Checkpoint(7, new byte[] {1}, paged.state);
        Encoder parts = new Encoder();
        for (int i = 0; i < CheckpointFile.parts(checkpoint); i++) {
            int index = i;
            DiskWaits.allowed(() -> CheckpointFile.writePart(checkpoint, index, parts));
        }
        DiskFile backup = new MemoryDisk().open("backup");
        backup.write(0, parts.buffer(), 0, parts.size());
        assertThat(paged.checkpoints.cache().loads()).isZero();

        var other = new MemoryDisk();
        StateFiles.seed(other, backup, UnaryOperator.identity());
        other.crash(new SplittableRandom(1));

        assertSame(new PagedState(other).state, paged.state);
    }
}
