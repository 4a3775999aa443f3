package dev.stillframe.cli;

import dev.stillframe.cluster.ArchiveFolder;
import dev.stillframe.cluster.ArchiveRun;
import dev.stillframe.cluster.ClusterException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "archive",
        description = "Keeps saving the cluster's state, so that `restore` and `export` can go back to any second.",
        footer =
                "Run it as a service, on a host whose clock is right. It may be killed at any time, and goes on where it was.")
final class ArchiveCommand implements Runnable {
    private static final Pattern SPAN = Pattern.compile("([1-9]\\d{0,4})([smhd])");
    private static final Duration USUAL_BASE_EVERY = Duration.ofHours(6);

    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder, or this cluster's archive.")
    Path path = Path.of("");

    @Option(
            names = "--keep",
            paramLabel = "SPAN",
            description = "How far back a restore can go, such as 7d or 36h. Older files are deleted.")
    @Nullable
    String keep;

    @Option(
            names = "--base-every",
            paramLabel = "SPAN",
            description = "How often to copy the whole state. Default: 6h, or --keep if that is less.")
    @Nullable
    String baseEvery;

    @Option(
            names = "--list",
            description = "Only show the times that can be restored, and the gaps. It needs no cluster.")
    boolean list;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            defaultValue = "${env:STILLFRAME_CLUSTER}",
            description = "The cluster's folder. Default: $STILLFRAME_CLUSTER.")
    @Nullable
    Path cluster;

    @Override
    public void run() {
        if (list) {
            if (keep != null || baseEvery != null) {
                throw new ClusterException("--list changes nothing, so it takes neither --keep nor --base-every");
            }
            new ArchiveFolder(path).spans().forEach(System.out::println);
            return;
        }
        // A default would delete a longer archive's files at the first start that forgot the option.
        if (keep == null || cluster == null) {
            throw new ClusterException(
                    keep == null
                            ? "say how long to keep the archive, as with --keep 7d"
                            : "name the cluster's folder with --cluster");
        }
        Duration kept = spanOf(keep);
        ArchiveRun.keep(
                ClusterOption.current(cluster),
                path,
                kept,
                baseEvery == null ? Collections.min(List.of(kept, USUAL_BASE_EVERY)) : spanOf(baseEvery),
                line -> System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line));
    }

    private static Duration spanOf(String text) {
        Matcher span = SPAN.matcher(text);
        if (!span.matches()) {
            throw new ClusterException("'" + text + "' is not a span of time, such as 90s, 30m, 6h or 7d");
        }
        return Duration.parse((span.group(2).equals("d") ? "P" : "PT") + text);
    }
}
