package dev.stillframe.core.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.metrics.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches rows before they are asked for. A method often waits for a row, and then calls a service that reads another
 * under the same id. Once that has been seen, the second row travels with the first. A wrong guess costs one row, and no
 * answer can depend on it.
 */
final class Foresight {
    private static final int MOST_TABLES = 4;

    /** A guess that is right hides the wait that taught it, so all are dropped now and then, and learnt again. */
    private static final int GUESSES_PER_LESSON = 100_000;

    private final Map<ServiceMethod, List<TableType>> lessons = new HashMap<>();
    private int guesses;

    void forget() {
        lessons.clear();
    }

    /** Hears that a call must wait for its first row. */
    void waits(Call call, TableType table, Object key) {
        learn(call, table, key);
        anticipate(call);
    }

    private void learn(Call call, TableType table, Object key) {
        Call caller = call.parent;
        if (caller == null
                || !call.startedLate
                || !GuessedRow.isUnderShardKey(caller, table, key)
                || !GuessedRow.isUnderShardKey(call, table, key)) {
            return;
        }
        List<TableType> tables = lessons.computeIfAbsent(caller.invocation.method(), _ -> new ArrayList<>());
        if (tables.size() < MOST_TABLES && !tables.contains(table)) {
            tables.add(table);
        }
    }

    private void anticipate(Call call) {
        List<TableType> tables = lessons.get(call.invocation.method());
        if (tables == null) {
            return;
        }
        List<GuessedRow> rows = new ArrayList<>(tables.size());
        GuessedRow.addUnderShardKey(call, tables, rows);
        for (GuessedRow row : rows) {
            fetch(call.chain, row);
        }
        if (++guesses == GUESSES_PER_LESSON) {
            guesses = 0;
            lessons.clear();
        }
    }

    private static void fetch(Chain chain, GuessedRow row) {
        GroupView group = chain.view().group(row.group());
        if (row.group() != chain.chains().group() && chain.source().cached(group, row.key(), row.hash()) == null) {
            chain.chains().counters().increment(Counter.ROWS_FORESEEN);
            chain.view().row(group, row.key(), row.hash()).ask(chain.source());
            group.askForCode();
        }
    }
}
