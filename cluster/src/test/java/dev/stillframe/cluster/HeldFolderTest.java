package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What others do to a data folder while a node holds it. */
class HeldFolderTest {
    @TempDir
    Path dir;

    @Test
    void itStaysLockedWithoutItsLockFile() throws IOException {
        Path data = dir.resolve("data");
        try (DataFolder _ = DataFolder.lock(data)) {
            Files.delete(data.resolve("LOCK"));

            assertThatThrownBy(() -> DataFolder.lock(data)).hasMessageContaining("already running");
        }
        DataFolder.lock(data).close();
    }

    @Test
    void aFileThatWasReplacedIsNotCalledDurable() throws IOException {
        Path data = dir.resolve("data");
        try (DataFolder disk = DataFolder.lock(data);
                DiskFile log = disk.open("log")) {
            log.sync();
            Files.move(Files.createFile(dir.resolve("copy")), data.resolve("log"), StandardCopyOption.ATOMIC_MOVE);

            assertThatIOException().isThrownBy(log::sync).withMessageContaining("deleted or replaced");
        }
    }

    @Test
    void itsHolderNeverTouchesTheFolderThatTookItsPlace() throws IOException {
        Path data = dir.resolve("data");
        try (DataFolder old = DataFolder.lock(data)) {
            old.open("draft").close();
            Files.move(data, dir.resolve("retired"));
            try (DataFolder successor = DataFolder.lock(data)) {
                successor.writeText("vote", "new");
                successor.writeText("log", "new");

                old.rename("draft", "checkpoint");
                old.delete("log");
                old.writeText("vote", "old");

                assertThat(successor.list()).containsExactly("log", "vote");
                assertThat(successor.readText("vote")).isEqualTo("new");
                assertThat(old.list()).containsExactly("checkpoint", "vote");
            }
        }
    }
}
