package dev.stillframe.cluster.export;

import java.io.IOException;
import java.io.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Writes rows as RFC 4180 has them. Text is always in quotes, so that it differs from a number, and an empty text from null. */
final class Csv {
    /** What a spreadsheet may take for the start of a formula, and the mark that prevents that. */
    private static final String GUARDED = "=+-@\uFF1D\uFF0B\uFF0D\uFF20'";

    /**
     * Where a cell could begin with one of those inside a text. A spreadsheet that splits at another separator does not see the
     * text's quotes, and may drop other quotes and blanks.
     */
    private static final Pattern INNER_START =
            Pattern.compile("[;\\t\\r\\n](?=[\\x00-\\x20\"&&[^\\t\\r\\n]]*+[" + GUARDED.replace("-", "\\-") + "])");

    private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

    /** Without it, Excel reads a file in the system's code page. A database would take it for a part of the first column's name. */
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** A row has a text that no CSV file can hold. */
    static final class HalfAPair extends Exception {}

    private final Writer out;
    private final boolean guarded;
    private final List<String> keyFields;
    private final List<String> valueFields;
    private final Set<String> missedColumns = new LinkedHashSet<>();

    /**
     * Writes the header.
     *
     * @param columns such as {@code key} and {@code value.title}
     * @param guarded whether it is for a spreadsheet, and so has an apostrophe before a text that such a program might run
     */
    Csv(Writer out, List<String> columns, boolean guarded) throws IOException {
        this.out = out;
        this.guarded = guarded;
        this.keyFields = under("key.", columns);
        this.valueFields = under("value.", columns);
        out.write((guarded ? BYTE_ORDER_MARK : "") + "shard," + String.join(",", columns) + "\r\n");
    }

    void write(String json) throws IOException, HalfAPair {
        Map<String, String> row = RawJson.fields(json);
        out.write(cellOf(RawJson.required(row, "shard")));
        writeCells(RawJson.required(row, "key"), "key.", keyFields);
        writeCells(RawJson.required(row, "value"), "value.", valueFields);
        out.write("\r\n");
    }

    /** The columns that some row has had and the header lacks. If there are any, the file is not whole. */
    Set<String> missedColumns() {
        return missedColumns;
    }

    private void writeCells(String json, String prefix, List<String> names) throws IOException, HalfAPair {
        if (names.isEmpty()) {
            out.append(',').append(cellOf(json));
            return;
        }
        Map<String, String> fields = json.equals("null") ? Map.of() : RawJson.fields(json);
        int written = 0;
        for (String name : names) {
            String field = fields.get(name);
            out.append(',').append(field == null ? "" : cellOf(field));
            written += field == null ? 0 : 1;
        }
        if (written < fields.size()) {
            fields.keySet().stream()
                    .filter(name -> !names.contains(name))
                    .sorted()
                    .forEach(name -> missedColumns.add(prefix + name));
        }
    }

    private String cellOf(String json) throws HalfAPair {
        return switch (json.charAt(0)) {
            case 'n' -> "";
            case '{', '[' -> quoted(json);
            case '"' -> {
                String text = RawJson.text(json);
                // Only an escape can stand for half a pair, which UTF-8 cannot hold.
                if (json.contains("\\u") && HALF_A_PAIR.matcher(text).find()) {
                    throw new HalfAPair();
                }
                yield quoted(guarded && needsGuard(text) ? "'" + text : text);
            }
            default -> json;
        };
    }

    /** Some spreadsheets skip blanks before they look. */
    private static boolean needsGuard(String text) {
        return !text.isEmpty() && (text.charAt(0) <= ' ' || GUARDED.indexOf(text.charAt(0)) >= 0);
    }

    private String quoted(String text) {
        String safe = guarded ? INNER_START.matcher(text).replaceAll("$0'") : text;
        return '"' + safe.replace("\"", "\"\"") + '"';
    }

    private static List<String> under(String prefix, List<String> columns) {
        return columns.stream()
                .filter(column -> column.startsWith(prefix))
                .map(column -> column.substring(prefix.length()))
                .toList();
    }
}
