package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which jars and flags the start script gives the JVM. */
class LauncherTest {
    private static final String SHOW_FLAGS = "-XX:+PrintCommandLineFlags";

    @TempDir
    private Path dir;

    @Test
    void jarsOfAReleaseThatWasCopiedOverAreIgnored() throws IOException {
        Path home = ReplaceTest.copy(Installation.current().home(), dir.resolve("installation"));
        // A wildcard would list the jars in the file system's order, so one of many is likely to come first.
        for (int release = 0; release < 50; release++) {
            Path stale = home.resolve("lib/stillframe-cli-0.0." + release + ".jar");
            try (var jar = new JarOutputStream(Files.newOutputStream(stale))) {
                jar.putNextEntry(new JarEntry("dev/stillframe/cli/Main.class"));
            }
        }

        assertThat(run(new Installation(home), dir, "", "--version")).startsWith("Stillframe ");
    }

    @Test
    void aReaderGetsItsFlagsHoweverItsFolderIsSpelt() throws IOException {
        Path reader = Files.createDirectory(dir.resolve("reader-0"));
        Path voter = Files.createDirectory(dir.resolve("g0-r0"));

        for (String folder : List.of(".", "../reader-0/.", reader + "/")) {
            assertThat(run(Installation.current(), reader, SHOW_FLAGS, "node", folder))
                    .contains("-XX:+UseG1GC");
        }
        assertThat(run(Installation.current(), reader, SHOW_FLAGS, "node", voter.toString()))
                .contains("-XX:+UseZGC");
    }

    @Test
    void aUsersCollectorWins() throws IOException {
        assertThat(run(Installation.current(), dir, SHOW_FLAGS + " -XX:+UseSerialGC", "node", "."))
                .contains("-XX:+UseSerialGC", "stillframe: ")
                .doesNotContain("-XX:+UseZGC");
    }

    @Test
    void helpTakesNoHeapOfANode() throws IOException {
        assertThat(run(Installation.current(), dir, SHOW_FLAGS, "node", "--help"))
                .contains("Usage: stillframe node")
                .doesNotContain("-XX:+UseZGC");
    }

    private static String run(Installation installation, Path folder, String flags, String... arguments)
            throws IOException {
        ProcessBuilder command = installation
                .command(List.of(arguments))
                .directory(folder.toFile())
                .redirectErrorStream(true);
        command.environment().put(Installation.JAVA_OPTIONS, "-Xmx128m " + flags);
        return new String(command.start().getInputStream().readAllBytes(), UTF_8);
    }
}
