package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LostOutputTest {
    @Test
    void aKeyThatCannotBePrintedFailsItsCommand(@TempDir Path dir) throws IOException {
        Path folder = TestCluster.plan(1, 1).create(dir.resolve("cluster")).path();

        Process process = Installation.current()
                .command(List.of("key", "add", "auditor", "--cluster", folder.toString()))
                .redirectOutput(Path.of("/dev/full").toFile())
                .start();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("could not be written");
        assertThat(process.onExit().join().exitValue()).isOne();
    }
}
