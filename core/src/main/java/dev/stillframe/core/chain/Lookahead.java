package dev.stillframe.core.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.metrics.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Readies the rows of calls that begin together. Much of a call's time is spent waiting for memory, one row after
 * another, and those waits overlap if the rows are sought at once. It guesses that each call will read, under its own shard
 * key, the tables that an earlier one did. It sends nothing, and no answer can depend on the guess.
 */
final class Lookahead {
    /** How many calls' rows are readied at once: about as many as stay in the processor's nearest cache. */
    private static final int STRIDE = 16;

    private static final int MOST_TABLES = 6;
    private static final int STRIDES_PER_LESSON = 1024;

    /** About what readying a row costs a turn. */
    private static final int ROW_STEPS = 100;

    private static final class Habit {
        final List<TableType> tables = new ArrayList<>();
        int untilLesson;
    }

    /** A call whose chain reports its rows, and the tables in which that call's shard key has been seen. */
    record Lesson(Call call, List<TableType> tables) {
        void read(TableType table, Object key) {
            if (tables.size() < MOST_TABLES
                    && !tables.contains(table)
                    && GuessedRow.isUnderShardKey(call, table, key)) {
                tables.add(table);
            }
        }
    }

    private final Map<ServiceMethod, Habit> habits = new HashMap<>();

    void forget() {
        habits.clear();
    }

    /** Begins new calls of one chain, which are usually of one method. */
    void begin(List<Call> calls) {
        for (int i = 0; i < calls.size() && calls.get(i).isLive(); i++) {
            Call call = calls.get(i);
            if (i % STRIDE == 0 && i + 1 < calls.size() && call.chain.chains().hasStepsLeft()) {
                prepare(calls.subList(i, Math.min(i + STRIDE, calls.size())));
            }
            call.chain.begin(call);
        }
    }

    private void prepare(List<Call> calls) {
        Call first = calls.getFirst();
        Chain chain = first.chain;
        Habit habit = habits.computeIfAbsent(first.invocation.method(), _ -> new Habit());
        if (habit.untilLesson > 0) {
            habit.untilLesson--;
        } else if (chain.lesson == null) {
            habit.untilLesson = STRIDES_PER_LESSON;
            habit.tables.clear();
            chain.lesson = new Lesson(first, habit.tables);
        }
        if (habit.tables.isEmpty()) {
            return;
        }
        List<GuessedRow> rows = new ArrayList<>(calls.size() * habit.tables.size());
        for (Call call : calls) {
            GuessedRow.addUnderShardKey(call, habit.tables, rows);
        }
        chain.source().ready(rows, first.group.frame());
        chain.chains().countSteps((long) ROW_STEPS * rows.size());
        chain.chains().counters().add(Counter.ROWS_READIED, rows.size());
    }
}
