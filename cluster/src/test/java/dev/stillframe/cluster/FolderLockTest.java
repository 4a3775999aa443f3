package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
    @Test
    void onlyAnotherHolderCountsAsOne(@TempDir Path dir) throws IOException {
        try (FolderLock held = FolderLock.tryToTake(dir)) {
            assertThat(held).isNotNull();
            assertThat(FolderLock.tryToTake(dir)).isNull();
        }

        assertThatThrownBy(() -> FolderLock.tryToLock(-1, dir))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll("cannot lock " + dir, "errno 9");
    }
}
