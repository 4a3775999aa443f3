package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Overlay;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives tables out of a {@link Replay}, as lines of JSON. A row has the value that a read would have found, wherever it was lent, and the
 * copying that moves and reshardings do is no change. Its memory does not grow with the tables.
 */
public final class PastTables {
    private static final int PAGE_ROWS = 1_000;
    private static final int PAGE_BYTES = 256 << 10;

    /** Takes a line, without its end. */
    public interface Sink {
        void add(Selection table, String line) throws IOException;
    }

    private interface Visitor {
        void visit(Entry row) throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Touched(Selection table, TablePart part, byte[] key, byte @Nullable [] before) {}

    private final Replay replay;
    private final Map<Selection, TableLayout> layouts = new LinkedHashMap<>();

    public PastTables(
            Replay replay, List<Selection> tables, int foundingGroups, Limits limits, Catalogs.Loader loader) {
        this.replay = replay;
        for (Selection table : tables) {
            var layout = new TableLayout(new TableLayout.Terms(table, foundingGroups, limits, loader));
            for (int group : replay.groups()) {
                layout = layout.with(group, replay.rowsOf(group));
            }
            layouts.put(table, layout);
        }
    }

    /** Such as {@code key} and {@code value.title}, in any version that a group ran. */
    public List<String> columnsOf(Selection table) {
        return Objects.requireNonNull(layouts.get(table)).parts().stream()
                .flatMap(part -> part.columns().stream())
                .distinct()
                .toList();
    }

    /** The rows at the replay's moment. */
    public void writeRows(Sink sink) throws IOException {
        requireWhole();
        for (Map.Entry<Selection, TableLayout> table : layouts.entrySet()) {
            for (TablePart part : table.getValue().parts()) {
                var _ = DiskWaits.allowed(() -> {
                    writeRows(table.getKey(), part, sink);
                    return true;
                });
            }
        }
    }

    /** Every change from the replay's moment to a later one, in order. If this throws, the lines so far are of no use. */
    public void writeChanges(Moment until, Sink sink) throws IOException {
        var _ = DiskWaits.allowed(() -> {
            replay.stepTo(until, (group, block, file, state) -> step(group, block, file, state, sink));
            return true;
        });
        requireWhole();
    }

    private void requireWhole() {
        layouts.values().forEach(layout -> layout.requireWhole(replay.moment()));
    }

    private void writeRows(Selection table, TablePart part, Sink sink) throws IOException {
        Rows state = replay.rowsOf(part.shard().group());
        Range marks = Loan.marksIn(part.keys());
        boolean lent = !marks.isEmpty() && state.firstKey(marks.from(), marks.to()) != null;
        forEach(state, part.keys(), row -> {
            if (!lent || state.get(Loan.markOf(row.key())) == null) {
                sink.add(table, lineOf(part, row.key(), row.value()));
            }
        });
        // A borrower may have made a row that its lender does not have yet.
        forEach(state, marks, mark -> {
            Loan loan = Loan.ofMark(mark);
            byte[] value = valueOf(part, loan.span().from());
            if (value != null) {
                sink.add(table, lineOf(part, loan.span().from(), value));
            }
        });
    }

    private static String lineOf(TablePart part, byte[] key, byte[] value) {
        return "{" + part.nameOf(key) + ",\"value\":" + part.jsonOf(key, value) + "}";
    }

    private static void forEach(Rows state, Range keys, Visitor visitor) throws IOException {
        for (byte[] from = keys.from(); ; ) {
            List<Entry> page = new Range(from, keys.to(), PAGE_ROWS, false).scan(state, PAGE_BYTES);
            if (page.isEmpty()) {
                return;
            }
            for (Entry row : page) {
                visitor.visit(row);
            }
            from = Range.of(page.getLast().key()).to();
        }
    }

    private byte @Nullable [] valueOf(TablePart part, byte[] key) {
        Rows holder = replay.rowsOf(part.shard().group());
        byte[] mark = holder.get(Loan.markOf(key));
        Loan loan = mark == null ? null : Loan.ofMark(key, new Decoder(mark));
        byte[] amendment = loan == null ? null : replay.rowsOf(loan.borrower()).get(loan.amendmentKey());
        return amendment == null ? holder.get(key) : Amendment.valueOf(new Decoder(amendment));
    }

    /** Compares each row that a block may have changed, before and after it. */
    private void step(int group, SavedBlock block, Moment file, GroupReplay state, Sink sink) throws IOException {
        List<Touched> touched = new ArrayList<>();
        for (Map.Entry<Selection, TableLayout> table : layouts.entrySet()) {
            TableLayout before = table.getValue();
            if (Deployment.mayChangeIn(block.changes())) {
                var changed = new Overlay(state.rows());
                block.changes().applyTo(changed);
                table.setValue(before.with(group, changed));
                if (!table.getValue().continues(before)) {
                    throw new ArchiveRefusal(
                            "a deployment removed " + table.getKey() + ", or changed its types, shortly before " + file
                                    + ". Export the changes before and after that apart");
                }
            }
            findTouched(table.getKey(), before, table.getValue(), block.changes(), touched);
        }
        state.apply(block, file);
        for (Touched row : touched) {
            byte[] after = valueOf(row.part(), row.key());
            if (!Arrays.equals(row.before(), after)) {
                TablePart seen =
                        Objects.requireNonNull(layouts.get(row.table())).asSeenBy(group, row.part());
                String old = row.before() == null ? null : seen.storedJsonOf(row.key(), row.before());
                String value = after == null ? null : seen.storedJsonOf(row.key(), after);
                // The sweep after an erasure changes only bytes that no code reads.
                if (!Objects.equals(old, value)) {
                    sink.add(
                            row.table(),
                            "{\"stamp\":\"" + block.header().stamp() + "\",\"time\":\"" + file.time() + "\","
                                    + seen.nameOf(row.key()) + (old == null ? "" : ",\"old\":" + old)
                                    + (value == null ? "" : ",\"new\":" + value) + "}");
                }
            }
        }
    }

    private void findTouched(
            Selection table, TableLayout before, TableLayout after, Changes changes, List<Touched> touched) {
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            byte[] key = row.key();
            key = StateKeys.tableOf(key) == Amendment.TABLE ? Amendment.rowOf(key) : key;
            TablePart part = after.selecting(key);
            if (part != null && keys.add(key)) {
                touched.add(new Touched(table, part, key, valueBefore(before, part, key)));
            }
        }
    }

    private byte @Nullable [] valueBefore(TableLayout before, TablePart part, byte[] key) {
        List<TablePart> sources = before.sourcesOf(part);
        for (TablePart source : sources.isEmpty() ? List.of(part) : sources) {
            byte[] value = valueOf(source, source.keyLike(key));
            if (value != null) {
                return value;
            }
        }
        return null;
    }
}
