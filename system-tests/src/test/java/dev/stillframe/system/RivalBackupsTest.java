package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Backup;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RivalBackupsTest {
    @Test
    void aFolderTakesOneCommandAtATime(@TempDir Path dir) {
        Path backup = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), dir.resolve("old"))) {
            Object[] command = {
                "backup", backup, "--final", "--cluster", cluster.folder().path()
            };
            try (var _ = Backup.lock(backup)) {
                assertThat(Cli.run(command).complaint()).contains("another command is writing");
                assertThat(backup).isEmptyDirectory();
            }
            Cli.run(command).output();
        }
    }
}
