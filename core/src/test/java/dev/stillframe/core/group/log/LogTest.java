package dev.stillframe.core.group.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
    private static final int SEEDS = Integer.getInteger("seeds", 300);
    private static final int SEGMENT_BYTES = 200;
    private static final int PAGE = EndFile.PAGE_BYTES;

    private final Queue<Runnable> jobs = new ArrayDeque<>();
    private MemoryDisk disk;
    private boolean alone;

    @BeforeEach
    void format() throws IOException {
        jobs.clear();
        disk = new MemoryDisk();
        Log.format(disk, 0, 0);
    }

    @Test
    void aFormattedDiskIsNotBlankAndAnEmptyOneIs() throws IOException {
        assertThat(open().vote().blank()).isFalse();
        disk = new MemoryDisk();
        assertThat(open().vote().blank()).isTrue();
        assertThat(open().vote().blank()).as("at the next start too").isTrue();
    }

    @Test
    void aLongLogIsRewrittenInShortBatches() throws IOException {
        Log log = open();
        for (int i = 0; i < 20; i++) {
            log.append(1, new byte[500_000]);
            drain(log);
        }
        log.append(1, bytes("damaged"));
        drain(log);
        log.append(1, bytes("last"));
        drain(log);
        flip("damaged");

        assertThat(open().entries().lastIndex()).isEqualTo(20);
        assertThat(Segment.list(disk)).hasSize(1);
        assertThat(Segment.read(disk, Segment.list(disk).getFirst()).slices()).allMatch(slice -> slice.size() <= 2);
        assertThat(open().entries().lastIndex()).isEqualTo(20);
    }

    @Test
    void formatRefusesToOverwriteALog() {
        assertThatThrownBy(() -> Log.format(disk, 0, 0)).hasMessageContaining("already holds a log");
    }

    @Test
    void entriesThatGatherDuringAWriteShareTheNextSync() throws IOException {
        FusedDisk counted = new FusedDisk(disk);
        Log log = open(counted, 0, 0);
        long before = counted.syncs();
        for (int i = 0; i < 10; i++) {
            log.append(1, bytes("e"));
            log.flush(alone, () -> {});
        }
        assertThat(log.durableIndex()).isZero();
        drain(log);
        assertThat(log.durableIndex()).isEqualTo(10);
        assertThat(counted.syncs() - before).isEqualTo(2);
    }

    @Test
    void anEntryReplacedDuringItsWriteIsNotDurable() throws IOException {
        Log log = open();
        log.append(1, bytes("old"));
        log.flush(alone, () -> {});
        log.dropAfter(0);
        log.append(2, bytes("new"));
        jobs.remove().run();
        assertThat(log.durableIndex()).isZero();
        drain(log);
        assertThat(contents(open())).containsExactly("new");
    }

    /** Linux keeps such a write in its cache, and no later sync saves it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void nothingIsBuiltOnAWriteWhoseSyncFailed(int writtenBefore) throws IOException {
        write(writtenBefore);
        UnsyncedDisk failing = new UnsyncedDisk(disk);
        Log doomed = open(failing, 0, 0);
        failing.failNextBatch();
        doomed.append(1, bytes("in doubt"));
        assertThatThrownBy(() -> drain(doomed)).hasStackTraceContaining("the sync failed");

        Log restarted = open();
        restarted.append(2, bytes("acknowledged"));
        drain(restarted);
        failing.loseWhatFailed();

        Log after = open();
        assertThat(contents(after)).isEqualTo(contents(restarted));
        assertThat(after.vote().blank()).isFalse();
    }

    @Test
    void aBadLastBatchThatIsNotKnownToHaveBeenSyncedIsATornTail() throws IOException {
        write(2);
        byte[] beforeTheSync = Envelope.readFile(disk, EndFile.NAME);
        Log first = open();
        first.append(1, bytes("entry 3"));
        drain(first);
        disk.open(EndFile.NAME).write(0, beforeTheSync, 0, beforeTheSync.length);
        flip("entry 3");
        Log log = open();
        assertThat(contents(log)).containsExactly("entry 1", "entry 2");
        assertThat(log.vote().blank()).isFalse();
    }

    @Test
    void aLogThatHasLostItsEndIsDamaged() throws IOException {
        write(3);
        cutBefore("entry 2");

        assertThat(open().vote().blank()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "zeroed", "all zeroed", "emptied", "deleted"})
    void soIsOneThatCannotTellWhereItsEndWas(String harm) throws IOException {
        write(3);
        cutBefore("entry 2");
        switch (harm) {
            case "flipped" -> disk.open(EndFile.NAME).write(9, new byte[] {-1}, 0, 1);
            case "zeroed" -> disk.open(EndFile.NAME).write(0, new byte[Envelope.BYTES], 0, Envelope.BYTES);
            case "all zeroed" -> disk.open(EndFile.NAME).write(0, new byte[3 * PAGE], 0, 3 * PAGE);
            case "emptied" -> disk.open(EndFile.NAME).truncate(0);
            default -> disk.delete(EndFile.NAME);
        }

        alone = true;
        assertThatThrownBy(this::open).hasMessageContaining("no peer to copy from");
        alone = false;
        assertThat(open().vote().blank()).isTrue();
    }

    /** Each bit of {@code harmed} stands for a copy of the end. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void aReplicaThatIsAloneMissesEvenItsLastBatchWhicheverCopiesAreDamaged(int harmed) throws IOException {
        alone = true;
        for (int count = 1; count <= 4; count++) {
            format();
            write(count);
            cutBefore("entry " + count);
            for (int copy = 0; copy < 3; copy++) {
                if ((harmed & 1 << copy) != 0) {
                    disk.open(EndFile.NAME).write(copy * PAGE + 9, new byte[] {-1}, 0, 1);
                }
            }

            assertThatThrownBy(this::open).as("of %d", count).hasMessageContaining("no peer to copy from");
        }
    }

    @Test
    void aReplicaThatIsAloneSyncsTwoFilesForEachBatch() throws IOException {
        alone = true;
        FusedDisk counted = new FusedDisk(disk);
        Log log = open(counted, 0, 0);
        log.append(1, bytes("first"));
        drain(log);
        long before = counted.syncs();

        log.append(1, bytes("second"));
        drain(log);

        assertThat(counted.syncs() - before).isEqualTo(2);
    }

    @Test
    void whatAllHaveHeldOutlastsARestartButNotItsEntries() throws IOException {
        write(3);
        Log log = open();
        log.noteHeldByAll(3);
        log.append(1, bytes("entry 4"));
        drain(log);

        log = open();
        assertThat(log.heldByAll()).isEqualTo(3);
        log.dropAfter(1);
        log.append(2, bytes("of another history"));
        drain(log);

        assertThat(open().heldByAll()).isOne();
    }

    @Test
    void aRefusedStartKeepsAnEmptySegmentThatASoundCopyWouldLeadTo() throws IOException {
        alone = true;
        write(3);
        cutBefore("entry 2");
        Segment.create(disk, Segment.list(disk).getLast() + 1, 1).close();
        List<String> before = disk.list();

        assertThatThrownBy(this::open).hasMessageContaining("no peer to copy from");

        assertThat(disk.list()).isEqualTo(before);
    }

    @Test
    void aLogThatFollowsAFirstCheckpointIsDamagedWithoutIt() throws IOException {
        disk = new MemoryDisk();
        Log.format(disk, 7, 0);

        assertThat(open(disk.copy(), 7, 0).vote().blank()).isFalse();
        assertThat(open().vote().blank()).isTrue();
    }

    @Test
    void aDamagedLogIsKeptAsideUntilTheNextCheckpoint() throws IOException {
        write(3);
        flip("entry 1");

        Log log = open();
        assertThat(new String(Envelope.readFile(disk, Segment.name(2) + ".damaged"), ISO_8859_1))
                .contains("entry 3");

        log.reset(50, 1);
        drain(log);
        assertThat(disk.list()).noneMatch(name -> name.endsWith(".damaged"));
    }

    @Test
    void aReplicaThatIsAloneRefusesAGapAndLosesNothingByTrying() throws IOException {
        alone = true;
        Log log = write(30);
        log.compact(28, 0);
        drain(log);

        assertThatThrownBy(this::open)
                .hasMessageContaining("beyond height 0, and it has no peer")
                .hasMessageContaining("stillframe restore")
                .hasMessageNotContaining("force-election");

        log = open(disk, 28, 1);
        assertThat(log.entries().lastIndex()).isEqualTo(30);
        assertThat(log.vote().blank()).isFalse();
    }

    @Test
    void aReplicaThatIsAloneGoesOnFromACutLogOnlyOnceItsVoteIsDeleted() throws IOException {
        alone = true;
        write(3);
        cutBefore("entry 3");
        assertThatThrownBy(this::open).hasMessageContaining("beyond height 2").hasMessageContaining("delete data/vote");

        disk.delete(Vote.FILE);

        assertThat(contents(open())).containsExactly("entry 1", "entry 2");
        assertThat(open().vote().blank()).isTrue();
    }

    @Test
    void aReplicaThatIsAloneKnowsItsLastBatchAfterAPowerCut() throws IOException {
        alone = true;
        for (int seed = 0; seed < 20; seed++) {
            disk = new MemoryDisk();
            Log.format(disk, 0, 0);
            write(3);
            disk.crash(new SplittableRandom(seed));
            flip("entry 3");

            assertThatThrownBy(this::open).as("seed %d", seed).hasMessageContaining("beyond height 2");
        }
    }

    @Test
    void aReplicaThatHasBecomeAloneKnowsItsLastBatchToo() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            disk = new MemoryDisk();
            Log.format(disk, 0, 0);
            alone = false;
            Log log = open();
            alone = true;
            log.append(1, bytes("alone"));
            drain(log);
            disk.crash(new SplittableRandom(seed));
            flip("alone");

            assertThatThrownBy(this::open).as("seed %d", seed).hasMessageContaining("beyond height 0");
        }
    }

    @Test
    void aBadBatchBeforeAGoodOneIsDamage() throws IOException {
        write(3);
        flip("entry 2");
        Log log = open();
        assertThat(contents(log)).containsExactly("entry 1");
        assertThat(log.vote().blank()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aMissingSegmentIsDamage(int which) throws IOException {
        write(18);
        assertThat(Segment.list(disk)).hasSize(3);
        disk.delete(Segment.name(Segment.list(disk).get(which)));
        assertThat(open().vote().blank()).isTrue();
    }

    @Test
    void aMissingVoteKeepsTheEntriesAndTheirTerm() throws IOException {
        write(3);
        disk.delete("vote");
        Log log = open();
        assertThat(contents(log)).hasSize(3);
        assertThat(log.vote()).isEqualTo(new Vote(1, Vote.NOBODY, true));
    }

    @Test
    void damageBehindTheCheckpointCostsNothing() throws IOException {
        write(30);
        flip("entry 2");
        Log log = open(disk, 25, 1);
        assertThat(log.entries().lastIndex()).isEqualTo(30);
        assertThat(log.vote().blank()).isFalse();
    }

    @Test
    void compactionDeletesSegmentsSoAnOlderCheckpointLeavesAGap() throws IOException {
        Log log = write(30);
        log.compact(28, 0);
        drain(log);
        assertThat(Segment.list(disk)).hasSizeLessThan(3);
        assertThat(open(disk, 28, 1).vote().blank()).isFalse();

        log = open(disk, 5, 1);
        assertThat(log.vote().blank()).isTrue();
        assertThat(log.entries().lastIndex()).isEqualTo(5);
    }

    @Test
    void aCheckpointAheadOfTheLogReplacesIt() throws IOException {
        write(3);
        Log log = open(disk, 50, 4);
        assertThat(log.vote()).isEqualTo(new Vote(4, Vote.NOBODY, false));
        log.append(4, bytes("next"));
        drain(log);
        assertThat(contents(open(disk, 50, 4))).containsExactly("next");
    }

    @ParameterizedTest
    @ValueSource(strings = {"vote", "log-000000000002"})
    void aNewerFormatStopsTheStart(String name) throws IOException {
        open();
        ByteBuffer bytes = ByteBuffer.wrap(Envelope.readFile(disk, name)).putInt(4, 2);
        bytes.putInt(32, Envelope.checksum(bytes.array(), 0, 32));
        disk.open(name).write(0, bytes.array(), 0, Envelope.BYTES);
        assertThatThrownBy(this::open)
                .isInstanceOf(IOException.class)
                .hasMessageContaining(name + " has format version 2");
    }

    /** The last kind of replica gains and loses its peers. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 70})
    void aCrashAtAnyStepKeepsWhatWasDurableAndIsNotTakenForDamage(int alonePercent) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            format();
            SplittableRandom random = new SplittableRandom(seed);
            List<String> durable = new ArrayList<>();
            long base = 0;
            long baseTerm = 0;
            long term = 0;
            for (int life = 0; life < 8; life++) {
                FusedDisk fused = new FusedDisk(disk);
                fused.blowAfter(random.nextInt(80));
                try {
                    Log log = open(fused, base, baseTerm);
                    assertThat(log.vote().blank()).as("seed %d", seed).isFalse();
                    assertThat(log.vote().term()).as("seed %d", seed).isGreaterThanOrEqualTo(term);
                    for (long index = base + 1; index <= durable.size(); index++) {
                        assertThat(text(log, index)).as("seed %d", seed).isEqualTo(durable.get((int) index - 1));
                    }
                    while (true) {
                        alone = alonePercent > 0 && random.nextInt(100) < alonePercent;
                        long last = log.entries().lastIndex();
                        if (random.nextInt(5) == 0) {
                            last = random.nextLong(base, last + 1);
                            log.dropAfter(last);
                            log.setVote(log.vote().atLeast(log.vote().term() + 1));
                            durable.subList((int) Math.min(last, durable.size()), durable.size())
                                    .clear();
                        }
                        log.append(log.vote().term(), bytes("x".repeat(random.nextInt(60)) + random.nextInt()));
                        drain(log);
                        term = log.vote().term();
                        while (durable.size() <= last) {
                            durable.add(text(log, durable.size() + 1));
                        }
                        if (random.nextInt(5) == 0) {
                            base = random.nextLong(base, last + 1);
                            baseTerm = log.entries().termAt(base);
                            log.compact(base, random.nextInt(100));
                        }
                    }
                } catch (FusedDisk.Blown | UncheckedIOException e) {
                    if (random.nextBoolean()) {
                        disk.crash(random);
                    }
                }
            }
        }
    }

    @Test
    void corruptionLeavesAPrefixAndIsNoticedUnlessItLooksLikeATornTail() throws IOException {
        List<String> written = contents(write(40));
        MemoryDisk intact = disk;
        for (int seed = 0; seed < SEEDS * 5; seed++) {
            disk = intact.copy();
            disk.corrupt(new SplittableRandom(seed));
            Log log = open();
            List<String> found = contents(log);
            assertThat(found).as("seed %d", seed).isEqualTo(written.subList(0, found.size()));
            // Eight bad bytes can reach from the last batch but one into the header of the last.
            assertThat(log.vote().blank() || found.size() >= 38)
                    .as("seed %d", seed)
                    .isTrue();
            assertThat(open().vote()).as("seed %d, repaired", seed).isEqualTo(log.vote());
        }
    }

    @Test
    void filesOfNoiseMakeABlankReplica() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            disk = new MemoryDisk();
            for (String name : List.of("vote", "vote-draft", "log-draft", "log-x", Segment.name(random.nextInt(9)))) {
                byte[] noise = new byte[random.nextInt(100)];
                random.nextBytes(noise);
                disk.open(name).write(0, noise, 0, noise.length);
            }
            assertThat(open().vote().blank()).as("seed %d", seed).isTrue();
        }
    }

    private Log open() throws IOException {
        return open(disk, 0, 0);
    }

    private Log open(Disk from, long baseIndex, long baseTerm) throws IOException {
        Worker worker = new Worker() {
            @Override
            public <T> void submit(Job<T> job, Consumer<T> done) {
                jobs.add(() -> {
                    try {
                        done.accept(job.run());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            }
        };
        return Log.open(from, LogWriter.single(worker), baseIndex, baseTerm, SEGMENT_BYTES, 42, alone);
    }

    /** Writes each entry in a batch of its own. */
    private Log write(int count) throws IOException {
        Log log = open();
        for (int i = 1; i <= count; i++) {
            log.append(1, bytes("entry " + i));
            drain(log);
        }
        return log;
    }

    private void drain(Log log) {
        for (log.flush(alone, () -> {}); !jobs.isEmpty(); log.flush(alone, () -> {})) {
            jobs.remove().run();
        }
    }

    private void cutBefore(String text) throws IOException {
        String name = Segment.name(Segment.list(disk).getLast());
        disk.open(name).truncate(new String(Envelope.readFile(disk, name), ISO_8859_1).indexOf(text));
    }

    /** Damages the first place where the text is stored. */
    private void flip(String text) throws IOException {
        for (String name : disk.list()) {
            int at = new String(Envelope.readFile(disk, name), ISO_8859_1).indexOf(text);
            if (at >= 0) {
                try (DiskFile file = disk.open(name)) {
                    file.write(at, bytes("?"), 0, 1);
                }
                return;
            }
        }
        throw new AssertionError("not stored: " + text);
    }

    private static List<String> contents(Log log) {
        return LongStream.rangeClosed(
                        log.entries().startIndex() + 1, log.entries().lastIndex())
                .mapToObj(index -> text(log, index))
                .toList();
    }

    private static String text(Log log, long index) {
        return new String(log.entries().payload(index), UTF_8);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
