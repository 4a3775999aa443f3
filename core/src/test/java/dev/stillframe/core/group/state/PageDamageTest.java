package dev.stillframe.core.group.state;

import static dev.stillframe.core.group.state.PagedState.allRows;
import static dev.stillframe.core.group.state.PagedState.assertSame;
import static dev.stillframe.core.group.state.PagedState.rows;
import static dev.stillframe.core.group.state.PagedState.writes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.PinnedState;
import dev.stillframe.core.group.checkpoint.Transfer;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Damaged pages, and the copy of only what differs, which repairs them. */
class PageDamageTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final ArrayDeque<Runnable> network = new ArrayDeque<>();
    private long sentBytes;

    @Test
    void anyChangedByteIsFoundAndNeverAnsweredFrom() throws IOException {
        List<String> files = new PagedState(disk)
                .write(rows(0, 600, 50).andThen(rows(0, 20, 300)))
                .save()
                .pageFiles();
        for (int round = 0; round < 300; round++) {
            MemoryDisk copy = disk.copy();
            flipABit(copy, files);
            Snapshot state = new PagedState(copy).state;
            assertThatThrownBy(() -> allRows(state)).isInstanceOf(DamagedPage.class);
        }
    }

    /** As after a write that the disk lost or misplaced. Each record passes its checksum. */
    @Test
    void aSoundPageOfAnotherTreeIsDamageToo() throws IOException {
        var other = new MemoryDisk();
        new PagedState(disk).write(rows(0, 2_000, 50)).save();
        new PagedState(other)
                .write(rows(0, 2_000, 50).andThen(rows -> rows.put(RandomRows.key(1, 0), RandomRows.bytes(random, 50))))
                .save();
        byte[] firstLeaf = new byte[600];
        other.open(PageFile.nameOf(1) + ".own").read(0, firstLeaf, 0, firstLeaf.length);
        disk.open(PageFile.nameOf(1) + ".own").write(0, firstLeaf, 0, firstLeaf.length);

        Snapshot state = new PagedState(disk).state;

        assertThatThrownBy(() -> allRows(state)).hasMessageContaining("the hash that its parent has");
    }

    @Test
    void aDamagedPageThatIsStillInMemoryIsWrittenAgain() throws IOException {
        var paged = new PagedState(disk).write(rows(0, 100, 50)).save();
        flipABit(disk, paged.pageFiles());

        Scrub findings = DiskWaits.allowed(() -> Scrub.of(paged.state, 0));
        paged.checkpoints.pages().heal(findings);

        assertThat(findings.isIntact()).isTrue();
        assertThat(paged.checkpoints.pages().wantsCleaning()).isTrue();
        assertThat(paged.save().checkpoints.pages().wantsCleaning()).isFalse();
        assertSame(new PagedState(disk).state, paged.state);
    }

    @Test
    void theCheckOfPagesInMemoryFindsAnyChangedByteOnDisk() throws IOException {
        for (int round = 0; round < 100; round++) {
            var own = new MemoryDisk();
            var paged = new PagedState(own)
                    .write(rows(0, 150, 50).andThen(rows(0, 3, 300)))
                    .save();
            assertThat(DiskWaits.allowed(() -> Scrub.of(paged.state, 0)).soundFrom())
                    .isZero();

            flipABit(own, paged.pageFiles());

            assertThat(DiskWaits.allowed(() -> Scrub.of(paged.state, 0)).soundFrom())
                    .isPositive();
        }
    }

    @Test
    void aReplicaThatReturnsCopiesOnlyWhatDiffers() throws IOException {
        var first = writes(1, 5_000, 10).andThen(rows(0, 400, 5_000));
        var behind = new PagedState(disk).write(first).save();
        var source = new PagedState(new MemoryDisk(), 1).write(first).save();

        for (int round = 0; round < 10; round++) {
            source.write(writes(round, 5, 50)).save().write(rows -> deleteSome(rows, RandomRows.key(random)));
            copy(source, behind);
            assertThat(sentBytes).isLessThan(source.state.bytes() / 20);
        }
        assertSame(new PagedState(disk).state, source.state);
    }

    @Test
    void damagedPagesAreCopiedFromAPeerAndTheRestAreKept() throws IOException {
        var source =
                new PagedState(new MemoryDisk(), 1).write(rows(0, 20_000, 50)).save();
        var paged = new PagedState(disk).write(rows(0, 20_000, 50)).save();
        for (int i = 0; i < 5; i++) {
            flipABit(disk, paged.pageFiles());
        }
        assertThat(catchThrowableOfType(DamagedPage.class, () -> allRows(paged.state))
                        .prepareRepair())
                .isTrue();

        var restarted = new PagedState(disk);
        assertThat(restarted.checkpoints.wasFoundDamaged()).isTrue();
        restarted.checkpoints.inspect(() -> {});
        copy(source, restarted);

        assertThat(sentBytes).isLessThan(source.state.bytes() / 20);
        assertThat(new PagedState(disk).checkpoints.wasFoundDamaged()).isFalse();
    }

    @Test
    void aReplicaWithAnotherHistoryCopiesEverything() throws IOException {
        var source =
                new PagedState(new MemoryDisk(), 1).write(writes(1, 3_000, 0)).save();
        copy(
                source.write(rows(0, 5, 5)),
                new PagedState(disk).write(writes(2, 3_000, 0)).save());
    }

    private static void deleteSome(WritableRows rows, byte[] from) {
        rows.scan(from, RandomRows.HIGHEST, 40, Long.MAX_VALUE, false).forEach(row -> rows.delete(row.key()));
    }

    private void flipABit(MemoryDisk victim, List<String> files) throws IOException {
        DiskFile file = victim.open(files.get(random.nextInt(files.size())));
        long position = random.nextLong(file.size());
        byte[] one = new byte[1];
        file.read(position, one, 0, 1);
        one[0] ^= (byte) (1 << random.nextInt(8));
        file.write(position, one, 0, 1);
    }

    private void copy(PagedState from, PagedState to) {
        Side source = new Side(from);
        Side receiver = new Side(to);
        source.other = receiver;
        receiver.other = source;
        sentBytes = 0;
        while (to.step()) {}
        receiver.transfer.fetch(from.height, -1);
        for (int turns = 0; !receiver.installed; turns++) {
            assertThat(turns).isLessThan(10_000);
            if (!network.isEmpty()) {
                network.remove().run();
            } else if (!from.step() && !to.step()) {
                to.pass(receiver.transfer.turn());
            }
        }
        assertSame(to.state, from.state);
    }

    private final class Side implements Transfer.Events {
        final PagedState paged;
        final Transfer transfer;
        Side other;
        boolean installed;

        Side(PagedState paged) {
            this.paged = paged;
            transfer = new Transfer(paged.settings, paged, paged.checkpoints, this);
        }

        @Override
        public void send(int replica, Encoder message) {
            byte[] bytes = message.toBytes();
            if (replica == other.paged.settings.replica()) {
                sentBytes += bytes.length;
                network.add(() -> other.transfer.receive(paged.settings.replica(), new Decoder(bytes)));
            }
        }

        @Override
        public PinnedState offer(long atLeastHeight) {
            return new PinnedState(new Checkpoint(paged.height, new byte[0], paged.state), () -> 0);
        }

        @Override
        public void received(Checkpoint checkpoint) {
            paged.checkpoints.install(checkpoint, opened -> {
                paged.state = opened.state();
                installed = true;
            });
        }
    }
}
