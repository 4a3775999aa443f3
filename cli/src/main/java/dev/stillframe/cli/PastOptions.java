package dev.stillframe.cli;

import dev.stillframe.cluster.ArchiveFolder;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.export.ArchiveExport;
import dev.stillframe.cluster.export.TableExport;
import dev.stillframe.core.updates.archive.Moment;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of an export from an archive. */
final class PastOptions {
    static final String TIMES = "A time with its offset, such as 2030-01-31T11:59:00+01:00, a saved frame, or latest.";

    @Option(
            names = "--from",
            required = true,
            paramLabel = "ARCHIVE",
            description = "Read this archive, and no cluster.")
    Path archive = Path.of("");

    @Option(names = "--at", required = true, paramLabel = "TIME", description = TIMES)
    String at = "";

    @Option(
            names = "--changes-since",
            paramLabel = "TIME",
            description = "Write every change from this time until --at, with the row's old and new value.")
    @Nullable
    String since;

    @Option(
            names = "--prefix",
            paramLabel = "KEY",
            description = "Only this key, as JSON. For a record, an array gives its first fields, such as [\"acme\"].")
    @Nullable
    String prefix;

    @Option(
            names = "--start",
            paramLabel = "KEY",
            description = "Only the keys from this one on. It is written as for --prefix.")
    @Nullable
    String start;

    @Option(names = "--end", paramLabel = "KEY", description = "Only the keys before this one.")
    @Nullable
    String end;

    void export(List<String> tables, TableExport.Format format, Path target) {
        if (since != null && format != TableExport.Format.JSONL) {
            throw new ClusterException("changes are written only as jsonl");
        }
        var folder = new ArchiveFolder(archive);
        Moment moment = folder.find(at);
        Moment earlier = since == null ? null : folder.find(since);
        var export = new ArchiveExport(folder, tables, prefix, start, end, target);
        String what = Progress.during("exporting", () -> {
            if (earlier == null) {
                export.writeRows(moment, format);
                return String.join(", ", tables) + " at " + moment;
            }
            export.writeChanges(earlier, moment);
            return "the changes of " + String.join(", ", tables) + " from " + earlier + " until " + moment;
        });
        System.out.println("Exported " + what + " to " + target + ".");
    }
}
