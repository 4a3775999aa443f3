package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"key add auditor", "rotate key client", "key list"})
    void aCommandWhoseOutputIsLostFailsAndLeavesTheKeysAsTheyWere(String command, @TempDir Path dir)
            throws IOException {
        Path folder = TestCluster.plan(1, 1).create(dir.resolve("cluster")).path();
        String before = Files.readString(folder.resolve("cluster.toml"));

        Process process = Installation.current()
                .command(Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster", folder.toString()))
                        .toList())
                .redirectOutput(Path.of("/dev/full").toFile())
                .start();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("could not be written");
        assertThat(process.onExit().join().exitValue()).isOne();
        assertThat(folder.resolve("cluster.toml")).hasContent(before);
        assertThat(folder.resolve("client.key.next")).doesNotExist();
    }
}
