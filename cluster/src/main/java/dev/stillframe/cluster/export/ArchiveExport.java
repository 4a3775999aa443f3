package dev.stillframe.cluster.export;

import dev.stillframe.cluster.ArchiveFolder;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.PastTables;
import dev.stillframe.core.updates.archive.Selection;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes tables, or their changes, out of an archive. It makes a new folder with a file for each table, or else nothing. */
public final class ArchiveExport {
    private final ArchiveFolder archive;
    private final List<Selection> tables;
    private final Path target;

    private interface Filling {
        /** Returns the final name of each file. */
        Map<Path, String> fill(PastTables past, Staging staging) throws IOException;
    }

    private interface Lines {
        void writeTo(PastTables.Sink sink) throws IOException;
    }

    /** The bounds on keys are those of a {@link Selection}. */
    public ArchiveExport(
            ArchiveFolder archive,
            List<String> names,
            @Nullable String prefix,
            @Nullable String start,
            @Nullable String end,
            Path target) {
        this.archive = archive;
        this.target = target;
        this.tables = TableExport.checked(names).stream()
                .map(name -> name.split("\\.", 2))
                .map(name -> new Selection(name[0], name[1], prefix, start, end))
                .toList();
    }

    public void writeRows(Moment moment, TableExport.Format format) {
        write(moment, (past, staging) -> {
            spool(staging, past::writeRows);
            Map<Path, String> names = new HashMap<>();
            for (Selection table : tables) {
                TableExport.finish(table.toString(), past.columnsOf(table), fileOf(table, staging), format, names);
            }
            return names;
        });
    }

    public void writeChanges(Moment since, Moment until) {
        archive.requireChanges(since, until);
        write(since, (past, staging) -> {
            spool(staging, sink -> past.writeChanges(until, sink));
            return tables.stream()
                    .collect(Collectors.toMap(table -> fileOf(table, staging), table -> table + ".changes.jsonl"));
        });
    }

    private void write(Moment moment, Filling filling) {
        try (var staging = new Staging(target)) {
            archive.readTables(moment, tables, target, past -> staging.publish(filling.fill(past, staging)));
        } catch (IOException e) {
            throw ClusterException.of("cannot write an export to " + target, e);
        }
    }

    private void spool(Staging staging, Lines lines) throws IOException {
        Map<Selection, Writer> files = new HashMap<>();
        try {
            for (Selection table : tables) {
                files.put(table, Files.newBufferedWriter(fileOf(table, staging)));
            }
            lines.writeTo((table, line) ->
                    Objects.requireNonNull(files.get(table)).append(line).append('\n'));
        } finally {
            for (Writer file : files.values()) {
                file.close();
            }
        }
    }

    private static Path fileOf(Selection table, Staging staging) {
        return staging.folder().resolve(table + ".rows.part");
    }
}
