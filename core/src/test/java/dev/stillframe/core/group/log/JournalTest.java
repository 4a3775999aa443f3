package dev.stillframe.core.group.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.FallibleDisk;
import dev.stillframe.core.runtime.host.FolderHangs;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JournalTest {
    private static final int SEEDS = Integer.getInteger("seeds", 200);
    private static final Worker AT_ONCE = new Worker() {
        @Override
        public <T> void submit(Job<T> job, Consumer<T> done) {
            try {
                done.accept(job.run());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    @Test
    void noConfirmedEntryIsLostAtAFullDiskAKillOrALossOfPower() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var node = new Machine(seed, 4);
            for (int life = 0; life < 8; life++) {
                node.stepsLeft = node.random.nextInt(life % 2 == 0 ? 900 : 80);
                try {
                    node.start();
                    node.work(Integer.MAX_VALUE);
                } catch (FusedDisk.Blown | UncheckedIOException _) {
                    if (node.random.nextInt(4) > 0) {
                        node.losePower();
                    }
                }
            }
            node.stepsLeft = Long.MAX_VALUE;
            node.start();
            assertThat(node.replicas).as("seed %d", seed).allMatch(each -> each.isWhole() && !each.isBlank());
        }
    }

    @Test
    void aReplicaWhoseJournalIsLostStartsBlankAndStaysSo() throws IOException {
        var node = busyUntilPowerFails(1);
        for (String name : node.own.list()) {
            node.own.delete(name);
        }
        node.start();
        node.start();
        assertThat(node.replicas).allMatch(Held::isBlank);
    }

    @Test
    void soDoesOneWhoseJournalCannotTellWhereItsEndWas() throws IOException {
        var node = busyUntilPowerFails(1);
        for (int copy = 0; copy < 3; copy++) {
            node.own.open(EndFile.NAME).write(copy * EndFile.PAGE_BYTES + 9, new byte[] {-1}, 0, 1);
        }
        node.start();
        assertThat(node.replicas).anyMatch(Held::isBlank);
    }

    @Test
    void damageBeforeTheLastRoundLosesNothingUnnoticed() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var node = busyUntilPowerFails(seed);
            List<Long> files = Segment.list(node.own);
            String oldest = Segment.name(files.getFirst());
            if (seed % 2 == 0) {
                node.own.delete(oldest);
            } else if (files.size() > 1
                    || Segment.read(node.own, files.getFirst()).slices().size() > 1) {
                node.own.open(oldest).write(Envelope.BYTES, new byte[16], 0, 16);
            }
            node.start();
            assertThat(node.replicas).as("seed %d", seed).allMatch(each -> each.isWhole() || each.isBlank());
        }
    }

    @Test
    void aFolderThatReturnsAfterSomeStartsHasLostNothing() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var node = busyUntilPowerFails(seed);
            node.away = node.replicas.removeLast();
            for (int life = 0; life < 3; life++) {
                node.stepsLeft = node.random.nextInt(150);
                try {
                    node.start();
                    node.work(Integer.MAX_VALUE);
                } catch (FusedDisk.Blown | UncheckedIOException _) {
                    node.losePower();
                }
            }
            node.stepsLeft = Long.MAX_VALUE;
            node.start();
            if (seed % 2 == 0) {
                node.open(node.away);
            }
            node.replicas.add(node.away);
            node.away = null;
            node.losePower();

            node.start();

            assertThat(node.replicas).as("seed %d", seed).allMatch(each -> each.isWhole() && !each.isBlank());
            assertThat(KeptBatches.areOn(node.own)).isFalse();
        }
    }

    @Test
    void aReplayThatHangsAndEndsBesideTheNextJournalLosesNothing() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var node = busyUntilPowerFails(seed);
            node.stepsLeft = Long.MAX_VALUE;
            Held sick = node.replicas.removeLast();
            List<Worker.Job<?>> leftBehind = new ArrayList<>();
            node.startBeside(hanging(sick.disk, seed % 2, leftBehind));
            node.work(10);
            for (Worker.Job<?> job : leftBehind) {
                var _ = job.run();
            }
            if (seed % 4 < 2) {
                node.open(sick);
            }
            node.replicas.add(sick);
            node.losePower();

            node.start();

            assertThat(node.replicas).as("seed %d", seed).allMatch(each -> each.isWhole() && !each.isBlank());
        }
    }

    private static Disk hanging(Disk folder, int jobsBefore, List<Worker.Job<?>> leftBehind) {
        return new FallibleDisk() {
            private int jobs;

            @Override
            protected Disk disk() {
                return folder;
            }

            @Override
            protected void beforeSync(boolean ofFile) {}

            @Override
            public <T> T unlessHung(Worker.Job<T> job) throws IOException {
                if (jobs++ < jobsBefore) {
                    return job.run();
                }
                leftBehind.add(job);
                throw new FolderHangs(() -> {});
            }
        };
    }

    @Test
    void aReplicaCanBeOpenedAgainWhileItsNodeRuns() throws IOException {
        var node = new Machine(1, 4);
        node.start();
        node.work(20);
        node.writer.release(node.replicas.getFirst().opened, () -> {});
        node.writer.flush();
        node.open(node.replicas.getFirst());
        node.work(5);
        node.losePower();
        node.start();
        assertThat(node.replicas).allMatch(each -> each.isWhole() && !each.isBlank());
    }

    @Test
    void oneThatIsOpenedWhileOnlyTheJournalHasItsLastBatchesStartsBlank() throws IOException {
        var node = new Machine(1, 4);
        node.segmentBytes = 64 << 10;
        node.start();
        node.work(20);

        node.open(node.replicas.getFirst());

        assertThat(node.replicas.getFirst().isBlank()).isTrue();
    }

    @Test
    void aBusyLogGivesItsFileSeveralBatchesAtATime() throws IOException {
        var node = new Machine(1, 4);
        node.segmentBytes = 1 << 20;
        node.start();
        node.work(20);
        int[] writes = {0};
        node.meanwhile = disk -> writes[0] += disk.equals(node.replicas.getFirst().disk) ? 1 : 0;

        for (int tick = 0; tick < 200; tick++) {
            node.now += 5_000;
            node.writer.watch(node.now);
            node.work(1);
        }

        assertThat(writes[0]).as("of batches and of the end, in a second").isBetween(8, 12);
    }

    @Test
    void aReleasedLogIsDurableAndIsNotTouchedAgain() throws IOException {
        var node = new Machine(1, 4);
        node.segmentBytes = 64 << 10;
        node.start();
        node.work(20);
        Held failed = node.replicas.removeLast();

        node.writer.release(failed.opened, () -> node.closed = failed.disk);
        node.work(2_000);
        assertThat(node.closed).isNotNull();

        node.closed = null;
        node.replicas.add(failed);
        node.losePower();
        node.start();
        assertThat(node.replicas).allMatch(each -> each.isWhole() && !each.isBlank());
    }

    @Test
    void aLogThatFailsLosesNothingThoughTheJournalGoesOnWithoutIt() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var node = new Machine(seed, 4);
            node.start();
            node.work(20);
            Held failed = node.replicas.removeLast();

            node.failing = failed.disk;
            if (seed % 4 < 2) {
                node.writer.release(failed.opened, () -> {});
            }
            node.work(100);
            node.failing = null;
            failed.disk.crash(node.random);
            node.replicas.add(failed);
            if (seed % 2 == 0) {
                node.open(failed);
                node.work(5);
            }
            node.losePower();
            node.start();

            assertThat(node.replicas).as("seed %d", seed).allMatch(each -> each.isWhole() && !each.isBlank());
        }
    }

    @Test
    void aFolderThatHangsHoldsUpNoOtherLogAndTheJournalStaysShort() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var node = new Machine(seed, 4);
            node.start();
            node.work(20);
            Held sick = node.replicas.getFirst();
            List<Held> others = node.replicas.subList(1, 4);
            if (seed % 3 == 0) {
                sick.log.setVote(new Vote(1, Vote.NOBODY, false));
            }
            node.hang(sick, seed % 50, () -> {
                node.work(400);
                assertThat(others).allMatch(each -> each.confirmed.size() > 200);
                assertThatCode(() -> assertThat(Segment.list(node.own)).hasSizeLessThan(8))
                        .doesNotThrowAnyException();
            });

            node.work(60);

            assertThat(node.now).isPositive();
            assertThat(node.replicas).allMatch(each -> each.log.isVoteDurable() && !each.log.isWriting());
        }
    }

    @Test
    void noConfirmedEntryIsLostIfPowerFailsWhileAFolderHangsOrAfterwards() throws IOException {
        for (int seed = 0; seed < 5 * SEEDS; seed++) {
            var node = new Machine(seed, 4);
            node.start();
            node.stepsLeft = node.random.nextInt(2_000);
            assertThatThrownBy(() -> {
                        while (true) {
                            Held sick = node.replicas.get(node.random.nextInt(2));
                            node.hang(sick, node.random.nextInt(12), () -> node.work(node.random.nextInt(30)));
                            node.work(10);
                        }
                    })
                    .isInstanceOf(UncheckedIOException.class);
            node.meanwhile = _ -> {};
            node.stepsLeft = Long.MAX_VALUE;
            node.losePower();

            node.start();

            assertThat(node.replicas).as("seed %d", seed).allMatch(each -> each.isWhole() && !each.isBlank());
        }
    }

    @Test
    void votesAreSavedSideBySideAndEachCountsOnlyOnceItsOwnSaveHasSucceeded() throws IOException {
        var node = new Machine(1, 4);
        List<Runnable> saves = new ArrayList<>();
        node.spare = new Worker() {
            @Override
            public <T> void submit(Job<T> job, Consumer<T> done) {
                saves.add(() -> AT_ONCE.submit(job, done));
            }
        };
        node.start();
        node.replicas.forEach(each -> each.log.setVote(new Vote(1, Vote.NOBODY, false)));
        node.replicas.forEach(each -> each.log.flush(false, each::confirm));
        node.writer.flush();
        assertThat(saves).hasSize(4);
        assertThat(node.replicas).noneMatch(each -> each.log.isVoteDurable());

        node.failing = node.replicas.getFirst().disk;
        assertThatThrownBy(saves.removeFirst()::run).isInstanceOf(UncheckedIOException.class);
        saves.forEach(Runnable::run);

        assertThat(node.replicas).map(each -> each.log.isVoteDurable()).containsExactly(false, true, true, true);
    }

    @Test
    void theFolderOfAReplicaThatHasLeftIsNotTouchedAgain() throws IOException {
        var node = new Machine(1, 4);
        node.segmentBytes = 64 << 10;
        node.start();
        node.work(20);
        Held leaving = node.replicas.removeLast();

        node.writer.forget(leaving.opened, () -> node.closed = leaving.disk);
        node.work(2_000);

        assertThat(node.closed).isNotNull();
        assertThat(Segment.list(node.own)).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void twelveLogsTakeLittleMoreThanOneSyncARoundAndTheJournalStaysShort() throws IOException {
        var node = new Machine(1, 12);
        node.segmentBytes = 64 << 10;
        node.idleQuarters = 0;
        node.start();
        node.syncs = 0;
        node.work(2_000);
        assertThat(node.syncs).isBetween(1_900L, 2_400L);
        assertThat(Segment.list(node.own)).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void noWriteWaitsForAnotherSyncIfThereIsTimeBetweenRounds() throws IOException {
        var node = new Machine(1, 12);
        node.segmentBytes = 256 << 10;
        node.idleQuarters = 0;
        node.start();
        node.work(20);

        int slowRounds = 0;
        for (int round = 0; round < 2_000; round++) {
            node.writer.flush();
            node.syncs = 0;
            node.work(1);
            slowRounds += node.syncs > 1 ? 1 : 0;
        }

        assertThat(Segment.list(node.own).getFirst())
                .as("the journal's oldest file")
                .isGreaterThan(4);
        assertThat(slowRounds).as("only those that begin a file").isLessThan(10);
    }

    private static Machine busyUntilPowerFails(int seed) throws IOException {
        var node = new Machine(seed, 4);
        node.start();
        node.work(node.random.nextInt(20, 60));
        node.losePower();
        return node;
    }

    private static final class Held {
        final MemoryDisk disk = new MemoryDisk();
        final List<byte[]> confirmed = new ArrayList<>();
        Log log;
        Disk opened;

        boolean isBlank() {
            return log.vote().blank();
        }

        boolean isWhole() {
            return log.entries().lastIndex() >= confirmed.size()
                    && LongStream.rangeClosed(1, confirmed.size())
                            .allMatch(index ->
                                    Arrays.equals(log.entries().payload(index), confirmed.get((int) index - 1)));
        }

        void confirm() {
            while (confirmed.size() < log.durableIndex()) {
                confirmed.add(log.entries().payload(confirmed.size() + 1L));
            }
        }
    }

    private static final class Machine {
        final SplittableRandom random;
        final MemoryDisk own = new MemoryDisk();
        final List<Held> replicas;
        long segmentBytes = 600;
        long stepsLeft = Long.MAX_VALUE;
        long syncs;

        /** How often the journal has time for its upkeep between two rounds. */
        int idleQuarters = 2;

        Worker spare = AT_ONCE;
        SharedLogs writer;
        /** Runs inside a call to a replica's folder, as the node's other threads would while that lasts. */
        Consumer<Disk> meanwhile = _ -> {};

        long now;
        Disk closed;
        Disk failing;
        Held away;

        Machine(int seed, int count) throws IOException {
            random = new SplittableRandom(seed);
            replicas = new ArrayList<>(Stream.generate(Held::new).limit(count).toList());
            for (Held each : replicas) {
                Log.format(each.disk, 0, 0);
            }
        }

        void start() throws IOException {
            startBeside();
        }

        /** The logs in those other folders are replayed, and not opened. */
        void startBeside(Disk... others) throws IOException {
            List<Disk> disks = Stream.concat(replicas.stream().map(each -> fused(each.disk)), Stream.of(others))
                    .toList();
            writer = SharedLogs.open(AT_ONCE, spare, fused(own), disks, away == null, random.nextLong(), segmentBytes);
            for (Held each : replicas) {
                open(each);
            }
        }

        void open(Held replica) throws IOException {
            replica.opened = fused(replica.disk);
            replica.log = Log.open(replica.opened, writer.writer(), 0, 0, segmentBytes, random.nextLong(), false);
            replica.confirm();
        }

        void work(int rounds) {
            for (int round = 0; round < rounds; round++) {
                for (Held each : replicas) {
                    if (random.nextInt(4) > 0) {
                        byte[] payload = new byte[random.nextInt(8, 40)];
                        random.nextBytes(payload);
                        each.log.append(0, payload);
                        each.log.flush(false, each::confirm);
                    }
                }
                writer.flush();
                if (random.nextInt(4) < idleQuarters) {
                    writer.flush();
                }
            }
        }

        /** Has one later call to a folder last until the node has lost patience, and has done more. */
        void hang(Held sick, int callsBefore, Runnable more) {
            int[] left = {callsBefore};
            meanwhile = disk -> {
                if (disk.equals(sick.disk) && left[0]-- == 0) {
                    writer.watch(now);
                    now += SharedLogs.PATIENCE_MICROS;
                    writer.watch(now);
                    more.run();
                }
            };
        }

        void losePower() {
            own.crash(random);
            replicas.forEach(each -> each.disk.crash(random));
        }

        private Disk fused(Disk disk) {
            return new FallibleDisk() {
                @Override
                protected Disk disk() {
                    return disk;
                }

                @Override
                protected void beforeChange() throws IOException {
                    assertThat(disk).isNotSameAs(closed);
                    if (!disk.equals(own)) {
                        meanwhile.accept(disk);
                    }
                    if (stepsLeft-- <= 0 || disk.equals(failing)) {
                        throw new FusedDisk.Blown();
                    }
                }

                @Override
                protected void beforeSync(boolean ofFile) throws IOException {
                    beforeChange();
                    syncs += ofFile ? 1 : 0;
                }
            };
        }
    }
}
