package dev.stillframe.cluster.export;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Copies some tables, chooses a frame after the last page of any, and brings every copy to exactly that frame. */
public final class TableExport {
    private static final int TRIES = 3;
    private static final long ROOM_BYTES = 32 << 20;

    /** How often it takes every table's changes, which the nodes keep only for a while. */
    private static final Duration CATCH_UP = Duration.ofMillis(500);

    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final int MOST_PAUSES = 3_000;

    /** How the files are written. */
    public enum Format {
        JSONL,
        /** With an apostrophe before any text that a spreadsheet might take for a formula. */
        CSV,
        VERBATIM_CSV
    }

    private final TableSource source;
    private final long roomBytes;
    private final Consumer<String> progress;

    TableExport(TableSource source, long roomBytes, Consumer<String> progress) {
        this.source = source;
        this.roomBytes = roomBytes;
        this.progress = progress;
    }

    public static TableExport through(AdminClient client, List<Member> nodes, Consumer<String> progress) {
        return new TableExport(new NodeSource(client, nodes), ROOM_BYTES, progress);
    }

    /**
     * Makes a new folder with a file for each table, or else nothing. Returns the frame.
     *
     * @param tables such as {@code catalog.items}
     */
    public long write(List<String> tables, Format format, Path target) {
        List<String> wanted = checked(tables);
        try (var staging = new Staging(target)) {
            for (int tries = 1; ; tries++) {
                try {
                    return writeOnce(wanted, format, staging);
                } catch (TableSource.BadToken e) {
                    if (tries == TRIES) {
                        throw new ClusterException(
                                "nothing was exported in " + TRIES + " tries. Export while fewer rows are"
                                        + " written and nothing is deployed or resharded. The last try was told: "
                                        + e.getMessage());
                    }
                    progress.accept("beginning again, as the cluster says: " + e.getMessage());
                }
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot write an export to " + target, e);
        }
    }

    /** Each table once. */
    static List<String> checked(List<String> tables) {
        for (String table : tables) {
            if (!table.matches("[\\w-]+\\.[\\w-]+")) {
                throw new ClusterException(table + " is not a service and a table, such as catalog.items");
            }
        }
        return tables.stream().distinct().toList();
    }

    /** Turns a table's JSON lines into a format, and adds the file's final name. */
    static void finish(String table, List<String> columns, Path rows, Format format, Map<Path, String> names)
            throws IOException {
        if (format == Format.JSONL) {
            names.put(rows, table + ".jsonl");
        } else {
            names.put(toCsv(table, columns, rows, format == Format.CSV), table + ".csv");
        }
    }

    private long writeOnce(List<String> tables, Format format, Staging staging)
            throws IOException, TableSource.BadToken {
        List<TableCopy> copies = new ArrayList<>();
        for (String table : tables) {
            copies.add(new TableCopy(source, table, new Spool(staging.folder(), table)));
        }
        readPages(copies);
        long frame = frameAfterPages(copies);
        for (TableCopy copy : copies) {
            copy.catchUp(frame);
            for (int pauses = 0; copy.frame() < frame; pauses++) {
                pause(pauses);
                copy.catchUp(frame);
            }
            copy.requireSameShards();
        }
        Map<Path, String> names = new HashMap<>();
        for (TableCopy copy : copies) {
            finish(copy.table(), copy.columns(), copy.spool().settleAt(frame, roomBytes), format, names);
        }
        staging.publish(names);
        return frame;
    }

    private static void readPages(List<TableCopy> copies) throws IOException, TableSource.BadToken {
        long caughtUpAt = System.nanoTime();
        for (TableCopy copy : copies) {
            while (copy.lacksPages()) {
                if (System.nanoTime() - caughtUpAt > CATCH_UP.toNanos()) {
                    for (TableCopy each : copies) {
                        each.catchUp(Long.MAX_VALUE);
                    }
                    caughtUpAt = System.nanoTime();
                }
                copy.readPage();
            }
        }
    }

    /** Only a request with no token takes a frame that is in order for every group, and so for all of the tables together. */
    private long frameAfterPages(List<TableCopy> copies) throws TableSource.BadToken {
        long least = copies.stream().mapToLong(TableCopy::pageFrame).max().orElseThrow();
        for (int pauses = 0; ; pauses++) {
            long frame = TableCopy.frameOf(source.get(copies.getFirst().table(), "rows"));
            if (frame >= least) {
                return frame;
            }
            pause(pauses);
        }
    }

    private static Path toCsv(String table, List<String> known, Path rows, boolean guarded) throws IOException {
        Path file = rows.resolveSibling(table + ".cells.part");
        // The first page names its own group's columns. Another group may run a version that has more.
        List<String> columns = new ArrayList<>(known);
        for (boolean widened = true; widened; ) {
            widened = columns.addAll(writeCsv(table, rows, file, columns, guarded));
        }
        Files.delete(rows);
        return file;
    }

    /** Returns the columns that it has missed. */
    private static Set<String> writeCsv(String table, Path rows, Path file, List<String> columns, boolean guarded)
            throws IOException {
        try (BufferedReader in = Files.newBufferedReader(rows);
                Writer out = Files.newBufferedWriter(file)) {
            var csv = new Csv(out, columns, guarded);
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                try {
                    csv.write(line);
                } catch (Csv.HalfAPair e) {
                    throw new ClusterException(
                            "a text in " + table
                                    + " has half a surrogate pair, which no CSV file can hold. Use --format jsonl,"
                                    + " which keeps it as an escape from \\ud800 to \\udfff, or mend that row",
                            e);
                }
            }
            return csv.missedColumns();
        }
    }

    private static void pause(int earlier) {
        if (earlier == MOST_PAUSES) {
            throw new ClusterException("the cluster's frames do not advance. `stillframe status` says what is wrong");
        }
        LockSupport.parkNanos(PAUSE.toNanos());
    }
}
