package dev.stillframe.cli;

import dev.stillframe.cluster.Archive;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ContinuousBackup;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The options of a backup that keeps running. */
final class ContinuousOptions {
    private static final Pattern SPAN = Pattern.compile("([1-9]\\d{0,5})([smhd])");

    @Option(
            names = "--continuous",
            required = true,
            description =
                    "Keep running, and save a moment each second for `restore --at`. It goes on in a folder that it has written before.")
    boolean continuous;

    @Option(
            names = "--keep",
            paramLabel = "SPAN",
            description = "How far back a restore can go, such as 36h. Default: 7d.")
    String keep = "7d";

    @Option(
            names = "--base-every",
            paramLabel = "SPAN",
            description = "How often to copy the whole state. Default: 6h.")
    String baseEvery = "6h";

    void run(ClusterFolder cluster, Path path) {
        new ContinuousBackup(
                        cluster,
                        new Archive(path),
                        span(baseEvery),
                        span(keep),
                        line -> System.err.println(Instant.now() + " " + line))
                .run();
    }

    private static Duration span(String text) {
        Matcher span = SPAN.matcher(text);
        if (!span.matches()) {
            throw new ClusterException("'" + text + "' is not a span of time, such as 90s, 30m, 6h or 7d");
        }
        return Duration.parse((span.group(2).equals("d") ? "P" : "PT") + text);
    }
}
