package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What operators do to a node's files, and what its next start says of that. */
final class Starts {
    private Starts() {}

    /** What a node says as it refuses to start. One that starts is ended, and fails the test. */
    static String refusalOf(Path node) {
        Process process = Cli.startForAtMost(TestCluster.PATIENCE, "node", node);
        try {
            String said = process.errorReader(UTF_8)
                    .lines()
                    .takeWhile(
                            line -> !line.contains(" serves http") && !line.contains("waits for `stillframe upgrade`"))
                    .collect(Collectors.joining("\n"));
            assertThat(said).as("what %s said, up to any start", node).contains("cannot start");
            return said;
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    /** As {@code rsync -a} does. */
    static void copyOver(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path target = to.resolve(from.relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    static void edit(Path file, UnaryOperator<String> change) throws IOException {
        Files.writeString(file, change.apply(Files.readString(file)));
    }
}
