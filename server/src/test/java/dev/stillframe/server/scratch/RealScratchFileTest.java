package dev.stillframe.server.scratch;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stillframe.core.runtime.host.ScratchFile.Extent;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RealScratchFileTest {
    private static final int BLOCK_BYTES = 4096;

    @TempDir
    Path folder;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void extentsComeBackInAnyOrderAndOneBeyondTheEndSpoilsNoOther(boolean direct) throws IOException {
        Path path = Files.createFile(folder.resolve("file"));
        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            Transfers transfers = direct ? AioTransfers.open(path) : new ChannelTransfers(channel);
            assumeTrue(transfers != null, "this system has no direct batches");
            List<Extent> written = extents(700);
            assertThat(transfers.write(written)).isTrue();
            Collections.shuffle(written, random);
            written.add(300, new Extent(1L << 30, new byte[BLOCK_BYTES]));
            List<Extent> read = written.stream().map(RealScratchFileTest::blank).toList();

            transfers.read(read);

            for (int i = 0; i < read.size(); i++) {
                assertThat(read.get(i).bytes()).isEqualTo(written.get(i).bytes());
            }
        }
    }

    @Test
    void itHoldsWhatWasWrittenAndLeavesNothingForALaterProcess() throws IOException {
        var file = new RealScratchFile(folder, Runnable::run, Runnable::run);
        List<Extent> written = extents(1);
        Extent read = blank(written.getFirst());

        file.write(written, _ -> file.read(List.of(read), () -> {}));

        assertThat(read.bytes()).isEqualTo(written.getFirst().bytes());
        assertThat(file.roomBytes() == 0)
                .isEqualTo(Files.getFileStore(folder).type().equals("tmpfs"));
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFolderThatIsGoneHasNoRoomAndFailsWrites() {
        var file = new RealScratchFile(folder.resolve("gone"), Runnable::run, Runnable::run);
        var written = new AtomicBoolean(true);

        file.write(extents(1), written::set);

        assertThat(written).isFalse();
        assertThat(file.roomBytes()).isZero();
    }

    /** Most lie end to end. */
    private List<Extent> extents(int count) {
        List<Extent> extents = new ArrayList<>();
        for (long position = 0; extents.size() < count; ) {
            byte[] bytes = new byte[BLOCK_BYTES * (random.nextInt(20) == 0 ? 17 : 1)];
            random.nextBytes(bytes);
            extents.add(new Extent(position, bytes));
            position += bytes.length + (random.nextInt(200) == 0 ? BLOCK_BYTES : 0);
        }
        return extents;
    }

    private static Extent blank(Extent extent) {
        return new Extent(extent.position(), new byte[extent.bytes().length]);
    }
}
