package dev.stillframe.cluster;

import java.util.ArrayList;
import java.util.List;

/** Where the tables and entries of a TOML text are, which its parser does not tell. The text must be valid. */
final class TomlLayout {
    /**
     * A key and its value.
     *
     * @param key its first part, if it is dotted
     * @param end of its line, or of its value within an inline table
     */
    record Entry(String key, int start, int valueStart, int valueEnd, int end) {}

    /** @param end of its header's line, or of the whole table if it is inline */
    record Table(String name, boolean inline, int start, int end, List<Entry> entries) {
        List<Entry> entries(String key) {
            return entries.stream().filter(entry -> entry.key().equals(key)).toList();
        }
    }

    final String text;
    final Table root;
    private final List<Table> headed = new ArrayList<>();

    TomlLayout(String text) {
        this.text = text;
        int first = text.startsWith("\uFEFF") ? 1 : 0;
        root = new Table("", false, first, first, new ArrayList<>());
        Table table = root;
        int at = skipBlank(first);
        while (at < text.length()) {
            int start = Math.max(first, lineStart(at));
            if (text.charAt(at) == '[') {
                int name = skipBlank(at + (text.startsWith("[[", at) ? 2 : 1));
                at = lineEnd(endOfValue(at));
                table = new Table(keyAt(name), false, start, at, new ArrayList<>());
                headed.add(table);
            } else {
                Entry entry = entryAt(at);
                at = lineEnd(entry.valueEnd());
                table.entries().add(new Entry(entry.key(), start, entry.valueStart(), entry.valueEnd(), at));
            }
            at = skipBlank(at);
        }
    }

    /** The tables whose headers begin with this name. */
    List<Table> headed(String name) {
        return headed.stream().filter(table -> table.name().equals(name)).toList();
    }

    /** The tables of an array, whether it is written with headers or inline. */
    List<Table> array(String name) {
        if (root.entries(name).isEmpty()) {
            return headed(name);
        }
        var tables = new ArrayList<Table>();
        int at = skipBlank(root.entries(name).getFirst().valueStart() + 1);
        while (text.charAt(at) == '{') {
            var entries = new ArrayList<Entry>();
            int next = skipBlank(at + 1);
            while (text.charAt(next) != '}') {
                entries.add(entryAt(next));
                next = skipBlank(pastComma(entries.getLast().end()));
            }
            tables.add(new Table(name, true, at, next + 1, entries));
            at = skipBlank(pastComma(next + 1));
        }
        return tables;
    }

    /** Just past the comma that comes next, or {@code at} if something else does. */
    int pastComma(int at) {
        return text.startsWith(",", skipBlank(at)) ? skipBlank(at) + 1 : at;
    }

    /** Where the comment lines begin that lie just above a table's header. */
    int startWithComments(Table table) {
        int at = table.start();
        while (at > 0 && text.substring(lineStart(at - 1), at).strip().startsWith("#")) {
            at = lineStart(at - 1);
        }
        return at;
    }

    int lineStart(int at) {
        return text.lastIndexOf('\n', at - 1) + 1;
    }

    int lineEnd(int at) {
        int newline = text.indexOf('\n', at);
        return newline < 0 ? text.length() : newline + 1;
    }

    private Entry entryAt(int start) {
        int equals = start;
        while (text.charAt(equals) != '=') {
            equals = isQuote(equals) ? endOfString(equals) : equals + 1;
        }
        int value = skipBlank(equals + 1);
        int end = endOfValue(value);
        return new Entry(keyAt(start), start, value, end, end);
    }

    private String keyAt(int start) {
        if (isQuote(start)) {
            return TomlEdit.tree(text.substring(start, endOfString(start)) + " = 0")
                    .keySet()
                    .iterator()
                    .next();
        }
        return text.substring(start, firstOf(" \t.=]", start));
    }

    private int endOfValue(int start) {
        if (isQuote(start)) {
            return endOfString(start);
        }
        if ("[{".indexOf(text.charAt(start)) < 0) {
            return firstOf(" \t\r\n#,]}", start);
        }
        int at = skipBlank(start + 1);
        while ("]}".indexOf(text.charAt(at)) < 0) {
            at = skipBlank("\"'[{".indexOf(text.charAt(at)) < 0 ? at + 1 : endOfValue(at));
        }
        return at + 1;
    }

    private int endOfString(int start) {
        String quote = text.substring(start, start + 1);
        String fence = text.startsWith(quote.repeat(3), start) ? quote.repeat(3) : quote;
        int at = start + fence.length();
        // The last quotes of a longer run close a string of several lines.
        while (!text.startsWith(fence, at) || (fence.length() > 1 && text.startsWith(fence, at + 1))) {
            at += text.charAt(at) == '\\' && quote.equals("\"") ? 2 : 1;
        }
        return at + fence.length();
    }

    /** Skips white space and comments. */
    private int skipBlank(int start) {
        int at = start;
        while (at < text.length() && " \t\r\n#".indexOf(text.charAt(at)) >= 0) {
            at = text.charAt(at) == '#' ? lineEnd(at) : at + 1;
        }
        return at;
    }

    private int firstOf(String characters, int start) {
        int at = start;
        while (at < text.length() && characters.indexOf(text.charAt(at)) < 0) {
            at++;
        }
        return at;
    }

    private boolean isQuote(int at) {
        return text.charAt(at) == '"' || text.charAt(at) == '\'';
    }
}
