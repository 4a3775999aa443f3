package dev.stillframe.cluster.export;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A table's rows and its changes, in two files with a line of JSON for each. */
final class Spool {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final Path rows;
    private final Path changes;
    private final Path merged;

    /** Begins empty, whatever an earlier try has left. */
    Spool(Path folder, String table) throws IOException {
        this.rows = Files.writeString(folder.resolve(table + ".rows.part"), "");
        this.changes = Files.writeString(folder.resolve(table + ".changes.part"), "");
        this.merged = folder.resolve(table + ".merged.part");
    }

    void addRows(List<String> lines) throws IOException {
        append(rows, lines);
    }

    void addChanges(List<String> lines) throws IOException {
        append(changes, lines);
    }

    /**
     * Applies the changes up to a frame, which no page may be newer than, and returns the file of rows. A row's last change
     * stands, and a row with none was the same all along. It makes one pass over the rows for each roomful of changes.
     */
    Path settleAt(long frame, long roomBytes) throws IOException {
        Map<String, String> latest = new HashMap<>();
        long bytes = 0;
        try (BufferedReader in = Files.newBufferedReader(changes)) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                Map<String, String> change = RawJson.fields(line);
                if (Long.parseLong(RawJson.text(RawJson.required(change, "stamp"))) <= frame) {
                    String name = nameOf(change);
                    String value = change.containsKey("deleted") ? "" : RawJson.required(change, "value");
                    String before = latest.put(name, value);
                    bytes += before == null
                            ? ENTRY_OVERHEAD_BYTES + 2L * (name.length() + value.length())
                            : 2L * (value.length() - before.length());
                }
                if (bytes > roomBytes) {
                    apply(latest);
                    latest.clear();
                    bytes = 0;
                }
            }
        }
        if (!latest.isEmpty()) {
            apply(latest);
        }
        Files.delete(changes);
        return rows;
    }

    /** @param values by the names of their rows, and empty for one that is deleted */
    private void apply(Map<String, String> values) throws IOException {
        try (BufferedReader in = Files.newBufferedReader(rows);
                Writer out = Files.newBufferedWriter(merged)) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                if (!values.containsKey(nameOf(RawJson.fields(line)))) {
                    out.append(line).append('\n');
                }
            }
            for (Map.Entry<String, String> row : values.entrySet()) {
                if (!row.getValue().isEmpty()) {
                    out.append("{" + row.getKey() + ",\"value\":" + row.getValue() + "}\n");
                }
            }
        }
        Files.delete(rows);
        Files.move(merged, rows);
    }

    private static String nameOf(Map<String, String> row) {
        return "\"shard\":" + RawJson.required(row, "shard") + ",\"key\":" + RawJson.required(row, "key");
    }

    private static void append(Path file, List<String> lines) throws IOException {
        try (Writer out = Files.newBufferedWriter(file, StandardOpenOption.APPEND)) {
            for (String line : lines) {
                out.append(line).append('\n');
            }
        }
    }
}
