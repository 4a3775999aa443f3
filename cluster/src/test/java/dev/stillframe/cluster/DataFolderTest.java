package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.runtime.host.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @Test
    void filesAreWrittenReadAndReplacedWhole(@TempDir Path dir) throws IOException {
        byte[] written = new byte[1_000_000];
        new SplittableRandom(1).nextBytes(written);
        byte[] read = new byte[written.length];

        try (DataFolder disk = DataFolder.lock(dir.resolve("data"))) {
            assertThat(disk.list()).isEmpty();
            disk.open("old").close();
            try (DiskFile file = disk.open("new")) {
                file.write(7, written, 3, written.length - 3);
            }
            disk.rename("new", "old");
            try (DiskFile file = disk.open("old")) {
                file.read(7, read, 0, read.length - 3);
                assertThatThrownBy(() -> file.read(file.size() - 1, new byte[2], 0, 2))
                        .isInstanceOf(EOFException.class);
            }
            assertThat(disk.list()).containsExactly("old");
        }
        assertThat(read).startsWith(Arrays.copyOfRange(written, 3, written.length));
    }

    @Test
    @Timeout(60)
    void aDeletedFileGivesItsRoomBackOnceTheDiskIsShortOfIt(@TempDir Path dir) throws Exception {
        try (DataFolder disk = DataFolder.lock(dir.resolve("data"))) {
            deleteWhileOpen(disk);
            while (DeletedFiles.bytes() > 0) {
                DeletedFiles.makeRoom(2_000);
                Thread.sleep(10);
            }
            assertThat(disk.list()).isEmpty();
        }
    }

    @Test
    @Timeout(60)
    void writesThatNeedTheRoomOfDeletedFilesFreeIt(@TempDir Path dir) throws IOException {
        byte[] bytes = new byte[1 << 20];
        var looks = new AtomicInteger();
        Headroom.FreeSpace full = () -> {
            looks.incrementAndGet();
            return 0;
        };
        try (DataFolder disk = DataFolder.lock(dir, full);
                DiskFile copy = disk.open("copy")) {
            deleteWhileOpen(disk);
            for (int writes = 0; writes < 50 && DeletedFiles.bytes() > 0; writes++) {
                copy.write(0, bytes, 0, bytes.length);
            }
            assertThat(looks).hasPositiveValue();
            assertThat(DeletedFiles.bytes()).isZero();
        }
    }

    private static void deleteWhileOpen(DataFolder disk) throws IOException {
        DiskFile file = disk.open("pages");
        file.write(0, new byte[1_000], 0, 1_000);
        disk.delete("pages");
        file.closeWhenUnreachable();
        assertThat(DeletedFiles.bytes()).isGreaterThanOrEqualTo(1_000);
        file.read(0, new byte[1_000], 0, 1_000);
    }

    /** A look at a link to itself fails, where one at a volume that does not answer would hang. */
    @Test
    void aNodesFolderNeverLooksAtTheFoldersOfItsReplicas(@TempDir Path dir) throws IOException {
        Files.createSymbolicLink(dir.resolve("g12-r0"), Path.of("g12-r0"));
        Files.writeString(dir.resolve("journal-1-g12-r0"), "batch");

        try (DataFolder disk = DataFolder.lock(dir)) {
            assertThat(disk.list()).containsExactly("journal-1-g12-r0");
            assertThat(disk.fileBytes()).isEqualTo(5);
        }
    }

    @Test
    void aFolderIsMadeWithItsParents(@TempDir Path dir) throws IOException {
        Path folder = dir.resolve("backups/2031/monday");

        assertThat(DataFolder.createDurably(folder)).isEmptyDirectory();
        assertThat(DataFolder.createDurably(folder)).isEqualTo(folder);
    }
}
