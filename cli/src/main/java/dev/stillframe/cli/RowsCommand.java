package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.client.Answer;
import dev.stillframe.client.CallException;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.RowMethods;
import dev.stillframe.core.app.RowQuery;
import dev.stillframe.core.codec.JsonParts;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rows",
        description =
                "Prints a row, or a range of a table or of an index, as JSON lines. With no table, it lists the tables.",
        footer =
                "All the rows are of one frame, which holds every update that was acknowledged before. A KEY is JSON, and"
                        + " for a record it may be an array of its fields. For a whole table, use `stillframe export`.")
final class RowsCommand implements Callable<Integer> {
    @Parameters(index = "0", arity = "0..1", paramLabel = "SERVICE.TABLE", description = "Such as catalog.items.")
    @Nullable
    String table;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "KEY",
            description = "Only this key. It fails if no row has it.")
    @Nullable
    String key;

    @Option(
            names = "--prefix",
            paramLabel = "KEY",
            description = "Only the keys with these first fields, such as [\"acme\"].")
    @Nullable
    String prefix;

    @Option(names = "--start", paramLabel = "KEY", description = "Only the keys from this one on.")
    @Nullable
    String start;

    @Option(names = "--end", paramLabel = "KEY", description = "Only the keys before this one.")
    @Nullable
    String end;

    @Option(names = "--index", paramLabel = "NAME", description = "Go by this index. Each KEY is then the index's.")
    @Nullable
    String index;

    @Option(names = "--shard", paramLabel = "NAME", description = "Only the rows of this shard.")
    @Nullable
    String shard;

    @Option(names = "--backward", description = "Highest key first.")
    boolean backward;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "The most rows, up to " + RowQuery.MOST_ROWS + ". Default: " + RowQuery.DEFAULT_LIMIT + ".")
    @Nullable
    Integer limit;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Go on from an earlier batch, at a newer frame.")
    @Nullable
    String after;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        Map<String, byte[]> query = query();
        if (table == null) {
            if (!query.isEmpty()) {
                throw new ClusterException("name a table, such as catalog.items. `stillframe rows` alone lists them");
            }
            TableCalls.tablesOf(cluster.current()).forEach(RowsCommand::describe);
            return 0;
        }
        try (var calls = new TableCalls(cluster.current(), table)) {
            print(calls.read(RowMethods.ROWS, JsonParts.objectOf(query)));
        } catch (CallException e) {
            throw new ClusterException(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private Map<String, byte[]> query() {
        Map<String, byte[]> query = new LinkedHashMap<>();
        TableCalls.addJson(query, "key", "the key", key);
        TableCalls.addJson(query, "prefix", "--prefix", prefix);
        TableCalls.addJson(query, "start", "--start", start);
        TableCalls.addJson(query, "end", "--end", end);
        TableCalls.addText(query, "index", index);
        TableCalls.addText(query, "shard", shard);
        TableCalls.addText(query, "after", after);
        if (backward) {
            TableCalls.addBare(query, "backward", true);
        }
        if (limit != null) {
            TableCalls.addBare(query, "limit", limit);
        }
        return query;
    }

    private void print(Answer<Void> answer) {
        Map<String, byte[]> page = JsonParts.membersOf(TableCalls.resultOf(answer));
        List<byte[]> rows = JsonParts.elementsOf(Objects.requireNonNull(page.get("rows")));
        if (rows.isEmpty() && key != null) {
            throw new ClusterException("no row of " + table + " has this key");
        }
        rows.forEach(Output::answer);
        byte[] next = Objects.requireNonNull(page.get("next"));
        if (key == null || next[0] == '"') {
            System.err.println(rows.size() + (rows.size() == 1 ? " row" : " rows") + " at frame "
                    + answer.token().frame() + "."
                    + (next[0] == '"' ? " More follow: raise --limit, or add --after=" + JsonParts.textOf(next) : ""));
        }
    }

    private static void describe(JsonNode table) {
        System.out.println(TableCalls.nameOf(table)
                + fieldsOf(table)
                + (table.path("per_shard").asBoolean() ? ", in each shard" : ""));
        for (JsonNode index : table.path("indexes")) {
            System.out.println("  " + (index.path("unique").asBoolean() ? "unique index " : "index ")
                    + index.path("name").asText() + fieldsOf(index));
        }
    }

    private static String fieldsOf(JsonNode keyed) {
        List<String> fields =
                keyed.path("key").valueStream().map(JsonNode::asText).toList();
        return fields.isEmpty() ? "" : " by " + String.join(", ", fields);
    }
}
