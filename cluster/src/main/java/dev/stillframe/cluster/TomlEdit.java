package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import dev.stillframe.cluster.TomlLayout.Entry;
import dev.stillframe.cluster.TomlLayout.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a change in a TOML text that a person has formatted, and touches only the entries that change. Each step is made
 * twice, in the text and in its parsed values, and the result is refused unless the new text parses to the new values.
 */
final class TomlEdit {
    /** Two tables of an array are about the same thing if they agree in the first of these that both have. */
    private static final List<String> IDENTITIES = List.of("number", "id", "name");

    private final TomlLayout template;
    private final String newline;
    private final Map<String, Object> intended;
    private TomlLayout now;

    private TomlEdit(String text, String template) {
        this.template = new TomlLayout(template);
        newline = TextFile.newlineOf(text);
        intended = tree(text);
        now = new TomlLayout(text);
    }

    /** Changes in {@code text} whatever differs between {@code before} and {@code after}, whose lines it copies. */
    static String apply(String text, Map<String, Object> before, String after) {
        boolean ended = text.endsWith("\n");
        var edit = new TomlEdit(ended ? text : text + TextFile.newlineOf(text), after);
        Map<String, Object> wanted = tree(after);
        for (String key : differing(before, wanted)) {
            List<Map<String, Object>> from = tablesOf(before, key);
            List<Map<String, Object>> to = tablesOf(wanted, key);
            if (from.isEmpty() && to.isEmpty()) {
                edit.changeTopEntry(key, wanted);
            } else {
                edit.changeArray(key, from, to);
            }
        }
        String result = ended ? edit.now.text : edit.now.text.replaceFirst("\r?\n\\z", "");
        return edit.checked(result);
    }

    /** Moves the tables called {@code name} that follow the first one called {@code other} ahead of it, with the comments just above them. */
    static String putAhead(String text, String name, String other) {
        var edit = new TomlEdit(text, "");
        for (int index = 0; index < edit.now.headed(name).size(); index++) {
            Table table = edit.now.headed(name).get(index);
            List<Table> others = edit.now.headed(other);
            if (!others.isEmpty() && table.start() > others.getFirst().start()) {
                edit.move(table, edit.now.startWithComments(others.getFirst()));
            }
        }
        return edit.checked(edit.now.text);
    }

    static Map<String, Object> tree(String text) {
        return valuesOf(ClusterFileText.fields(text).values());
    }

    private String checked(String result) {
        if (!differing(tree(result), intended).isEmpty()) {
            throw new ClusterException("nothing was changed, since the edit would have changed more than it should");
        }
        return result;
    }

    private void move(Table table, int earlier) {
        int start = now.startWithComments(table);
        String lines = now.text.substring(start, endOf(table)).replace(newline, "\n");
        splice(start, endOf(table), "");
        removeLineIfBlank(start - 1);
        splice(earlier, earlier, lines + (lines.endsWith("\n") ? "\n" : "\n\n"));
    }

    private void changeTopEntry(String key, Map<String, Object> wanted) {
        for (Table table : now.headed(key).reversed()) {
            remove(table);
        }
        changeEntry(() -> now.root, intended, key, template.root, wanted);
        template.headed(key).forEach(this::append);
    }

    private void changeArray(String name, List<Map<String, Object>> from, List<Map<String, Object>> to) {
        var tables = new ArrayList<>(tablesOf(intended, name));
        List<Table> models = template.array(name);
        for (Map<String, Object> old : from) {
            int index = indexOf(old, tables);
            int kept = indexOf(old, to);
            if (index >= 0 && kept < 0) {
                remove(now.array(name).get(index));
                tables.remove(index);
            }
        }
        for (int i = 0; i < to.size(); i++) {
            Map<String, Object> wanted = to.get(i);
            int index = indexOf(wanted, tables);
            int old = indexOf(wanted, from);
            if (index < 0) {
                add(models.get(i));
                tables.add(wanted);
            } else {
                for (String key : differing(old < 0 ? tables.get(index) : from.get(old), wanted)) {
                    changeEntry(() -> now.array(name).get(index), tables.get(index), key, models.get(i), wanted);
                }
            }
        }
        intended.put(name, tables);
    }

    private void changeEntry(
            Supplier<Table> table, Map<String, Object> values, String key, Table model, Map<String, Object> wanted) {
        values.compute(key, (_, _) -> wanted.get(key));
        List<Entry> old = table.get().entries(key);
        List<Entry> fresh = model.entries(key);
        if (old.size() == 1 && fresh.size() == 1 && !(wanted.get(key) instanceof Map)) {
            splice(old.getFirst().valueStart(), old.getFirst().valueEnd(), valueOf(fresh.getFirst()));
            return;
        }
        while (!table.get().entries(key).isEmpty()) {
            remove(table.get(), table.get().entries(key).getFirst());
        }
        for (Entry entry : fresh) {
            insert(table.get(), entry, model);
        }
    }

    /** It goes after the nearest entry that comes before it in the model. */
    private void insert(Table table, Entry entry, Table model) {
        int at = model.entries().subList(0, model.entries().indexOf(entry)).reversed().stream()
                .flatMap(earlier -> table.entries(earlier.key()).reversed().stream())
                .findFirst()
                .map(Entry::end)
                .orElseGet(() -> endOf(table));
        splice(at, at, table.inline() ? ", " + inline(entry) : template.text.substring(entry.start(), entry.end()));
    }

    private void remove(Table table, Entry entry) {
        int index = table.entries().indexOf(entry);
        if (!table.inline()) {
            splice(entry.start(), entry.end(), "");
        } else if (index > 0) {
            splice(table.entries().get(index - 1).end(), entry.end(), "");
        } else {
            splice(entry.start(), now.pastComma(entry.end()), "");
        }
    }

    /** Comments on lines of their own stay, since they may be about what follows. */
    private void remove(Table table) {
        if (table.inline()) {
            int comma = now.pastComma(table.end());
            if (comma > table.end()) {
                splice(comma - 1, comma, "");
            }
            splice(table.start(), table.end(), "");
            removeLineIfBlank(table.start());
            return;
        }
        table.entries().reversed().forEach(entry -> remove(table, entry));
        splice(table.start(), table.end(), "");
        removeLineIfBlank(table.start() - 1);
    }

    private void removeLineIfBlank(int at) {
        if (now.text.substring(now.lineStart(at), now.lineEnd(at)).isBlank()) {
            splice(now.lineStart(at), now.lineEnd(at), "");
        }
    }

    private void add(Table model) {
        if (now.root.entries(model.name()).isEmpty()) {
            List<Table> like = now.headed(model.name());
            insert(model, like.isEmpty() ? now.text.length() : endOf(like.getLast()));
            return;
        }
        List<Table> others = now.array(model.name());
        int close = now.root.entries(model.name()).getFirst().valueEnd() - 1;
        String table = model.entries().stream().map(this::inline).collect(joining(", ", "{", "}"));
        splice(close, close, now.text.charAt(close - 1) == '\n' ? "  " + table + ",\n" : table);
        int last = others.isEmpty() ? -1 : others.getLast().end();
        if (last >= 0 && now.pastComma(last) == last) {
            splice(last, last, ",");
        }
    }

    private void append(Table model) {
        insert(model, now.text.length());
    }

    private void insert(Table model, int at) {
        splice(at, at, "\n" + template.text.substring(model.start(), endOf(model)));
    }

    private void splice(int start, int end, String text) {
        now = new TomlLayout(now.text.substring(0, start) + text.replace("\n", newline) + now.text.substring(end));
    }

    private String inline(Entry entry) {
        return template.text.substring(entry.start(), entry.valueEnd());
    }

    private String valueOf(Entry entry) {
        return template.text.substring(entry.valueStart(), entry.valueEnd());
    }

    private static int endOf(Table table) {
        return table.entries().isEmpty()
                ? table.end()
                : table.entries().getLast().end();
    }

    /** An empty array is as good as none. */
    private static List<String> differing(Map<String, Object> one, Map<String, Object> other) {
        var keys = new LinkedHashSet<>(other.keySet());
        keys.addAll(one.keySet());
        return keys.stream()
                .filter(key -> !Objects.equals(one.getOrDefault(key, List.of()), other.getOrDefault(key, List.of())))
                .toList();
    }

    /** Empty unless the value is an array of tables that can be told apart. */
    private static List<Map<String, Object>> tablesOf(Map<String, Object> values, String key) {
        return (values.get(key) instanceof List<?> list ? list.stream() : Stream.empty())
                .flatMap(item -> item instanceof Map<?, ?> table ? Stream.of(valuesOf(table)) : Stream.empty())
                .filter(table -> IDENTITIES.stream().anyMatch(table::containsKey))
                .toList();
    }

    private static int indexOf(Map<String, Object> table, List<Map<String, Object>> tables) {
        return IntStream.range(0, tables.size())
                .filter(index -> areAboutTheSame(table, tables.get(index)))
                .findFirst()
                .orElse(-1);
    }

    private static boolean areAboutTheSame(Map<String, Object> one, Map<String, Object> other) {
        for (String key : IDENTITIES) {
            if (one.containsKey(key) && other.containsKey(key)) {
                return Objects.equals(one.get(key), other.get(key));
            }
        }
        return false;
    }

    private static Map<String, Object> valuesOf(Map<?, ?> table) {
        var values = new LinkedHashMap<String, Object>();
        table.forEach((key, value) -> values.put(String.valueOf(key), value));
        return values;
    }
}
