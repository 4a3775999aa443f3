package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A built Stillframe: {@code bin/stillframe}, {@code lib/}, {@code apps/} and the JVM's options. */
public record Installation(Path home) {
    /** Extra JVM flags, which override the installation's own. */
    public static final String JAVA_OPTIONS = "STILLFRAME_JAVA_OPTS";

    private static final String PROPERTY = "stillframe.home";

    /** The one that this program runs from. Its start script sets the property, and so does the build for tests. */
    public static Installation current() {
        String home = System.getProperty(PROPERTY);
        if (home == null) {
            throw new ClusterException("start Stillframe with ./stillframe, or set -D" + PROPERTY + " to dist/");
        }
        return new Installation(Path.of(home));
    }

    /** The jar that a user means: an example, by its name, or else a file. */
    public Path application(String nameOrJar) {
        Path example = home.resolve("apps").resolve(nameOrJar + ".jar");
        Path jar = nameOrJar.matches("[a-z]+") && Files.exists(example) ? example : Path.of(nameOrJar);
        if (!Files.isRegularFile(jar)) {
            throw new ClusterException(
                    nameOrJar
                            + " is neither a jar file nor an example (quillmarket, documents, feed, permissions, studio, tracker, probe)");
        }
        return jar;
    }

    /** The Maven repository that holds the API, the client and the test kit. */
    public Path repository() {
        return home.resolve("repository").toAbsolutePath().normalize();
    }

    /** The version of the artifacts in {@link #repository}, which differs from one build to the next. */
    public String publishedVersion() throws IOException {
        return Files.readString(repository().resolve("version")).strip();
    }

    /** Runs {@code stillframe} on this JDK. The script execs the JVM, so the process is the JVM itself. */
    public ProcessBuilder command(List<String> arguments) {
        var command =
                new ArrayList<>(List.of("sh", home.resolve("bin/stillframe").toString()));
        command.addAll(arguments);
        var builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }
}
