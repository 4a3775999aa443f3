package dev.stillframe.core.updates.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.api.Row;
import dev.stillframe.core.across.backfill.VisitedRows;
import dev.stillframe.core.app.BackfillStep;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Logged;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link BackfillStep}. It gives a shard's next rows to the method, each as if in an update of its own with that row's shard
 * key. All share one {@link Transaction}, which also stores the {@link VisitedRows}.
 */
final class BackfillRun {
    // A step ends with the row that passes one of these, so that it holds up its group's other updates for a few
    // milliseconds at most.
    private static final long MOST_STEPS = 500_000;
    private static final long MOST_BYTES = 1 << 20;

    private static final long PAGE_BYTES = 256 << 10;

    /** Other groups' rows stay lent until the step has ended. */
    private static final int MOST_ATOMIC_ROWS = 100;

    private static final int MOST_LOG_LINES = 100;
    private static final int MOST_SHOWN_BYTES = 1000;

    private final Task task;
    private final Shard shard;
    private final ServiceMethod method;
    private final TableType table;
    private final Transaction transaction;
    private final KnownFields known;
    private final Limits limits;
    private final Function<Task, Execution> runner;
    private final List<String> lines = new ArrayList<>();
    private long steps;

    /** Whether a row's run waits for an answer or a loan. Later rows then run only to ask for theirs in the same round. */
    private boolean waiting;

    private final int leastRows;

    BackfillRun(
            Task task,
            TableType table,
            Transaction transaction,
            Regime regime,
            Limits limits,
            Function<Task, Execution> runner) {
        this.leastRows = regime.version() >= Version.SEVEN ? 0 : 1;
        this.task = task;
        this.shard = task.invocation().shard();
        this.method = task.invocation().method();
        this.table = table;
        this.transaction = transaction;
        this.known = new KnownFields(transaction.base(), shard.program());
        this.limits = limits;
        this.runner = runner;
    }

    Execution run() {
        Result result;
        try {
            if (!(task.invocation().argument() instanceof BackfillStep step)
                    || step.pass() < 1
                    || step.rows() < leastRows) {
                throw new Refusal(
                        Code.BAD_REQUEST, method + " is a backfill: run it with `stillframe backfill " + method + "`");
            }
            result = new Result.Value(method.result().toJson(take(step)));
        } catch (Refusal e) {
            result = e.failure();
        }
        transaction.keyedBy(OptionalLong.empty());
        return new Execution(
                transaction, waiting ? null : result, steps, new Logged(shard.name() + "." + method.name(), lines));
    }

    private BackfillStep.Progress take(BackfillStep step) throws Refusal {
        byte[] key = VisitedRows.keyOf(shard, method, table);
        VisitedRows visited = VisitedRows.of(transaction.get(key));
        if (!step.onlyLook() && step.pass() > visited.pass()) {
            visited = new VisitedRows(step.pass());
        }
        byte[] from = visited.resumeAt(shard, table);
        byte[] next = from == null ? null : firstKey(from);
        if (from != null && !step.onlyLook() && step.pass() == visited.pass()) {
            next = step.rows() == 0 ? next : walk(visited, from, step.rows());
            transaction.put(key, visited.toBytes());
        }
        return new BackfillStep.Progress(
                table.name(),
                shard.group(),
                shard.placement().homes().generationOf(shard.service().name()),
                shard.count(),
                visited.pass(),
                visited.count(),
                visited.resumeAt(shard, table) == null,
                next == null ? null : describe(next));
    }

    /** Returns the key of the first row that it has left, if any. */
    private byte @Nullable [] walk(VisitedRows visited, byte[] from, int wanted) throws Refusal {
        byte[] rest = from;
        int count = 0;
        for (Entry row : page(from, Math.min(wanted, mostRows()))) {
            // An earlier row's run may have changed this one.
            byte[] value = transaction.writtenKeys().contains(row.key()) ? transaction.peek(row.key()) : row.value();
            count += value != null && visit(visited, new Entry(row.key(), value)) ? 1 : 0;
            rest = Range.of(row.key()).to();
            if (steps > MOST_STEPS || bytes() > MOST_BYTES) {
                break;
            }
        }
        byte[] next = firstKey(rest);
        visited.advance(shard, next, count);
        return next;
    }

    /** A plain update's reads see its shard without its writes, so a second row's would miss what the first wrote. */
    private int mostRows() {
        if (transaction.atomicRows() != null) {
            return MOST_ATOMIC_ROWS;
        }
        return method.readsOwnService() ? 1 : BackfillStep.MOST_ROWS;
    }

    /** A replica that reproduces an atomic update is given only the rows that its leader took, and may count its scans otherwise. */
    private long bytes() {
        return transaction.atomicRows() == null ? transaction.allocatedBytes() : transaction.loggedBytes();
    }

    /** Returns false if the row was visited in a shard that has since been merged into this one. */
    private boolean visit(VisitedRows visited, Entry stored) throws Refusal {
        RowOwner owner = table.owner();
        Task visit = Arguments.convert(shard, limits, Code.SERVICE_ERROR, () -> {
            Row<Object, Object> row = Tables.decode(table, stored);
            OptionalLong hash = owner == null ? OptionalLong.empty() : OptionalLong.of(owner.hashOf(row.key()));
            return new Task(new Invocation(shard, method, row), task.caller(), null, false, hash, null);
        });
        String partedBy = visited.partedBy();
        RowOwner former = partedBy == null ? null : RowOwner.formerly(table, partedBy);
        OptionalLong hash = former == null
                ? visit.shardKeyHash()
                : Arguments.convert(
                        shard,
                        limits,
                        Code.SERVICE_ERROR,
                        () -> OptionalLong.of(
                                former.hashOf(Tables.decode(table, stored).key())));
        // A row that has had no shard key has never been in another shard.
        if (hash.isPresent()
                && visited.has(stored.key(), shards -> shard.service().shardOf(hash.getAsLong(), shards))) {
            return false;
        }
        Failure unknown = known.refusalOf(table, stored.value());
        if (unknown != null) {
            throw new Refusal(unknown);
        }
        Execution ran = runner.apply(visit);
        steps += ran.steps();
        if (lines.size() < MOST_LOG_LINES) {
            lines.addAll(ran.logged().lines());
        }
        if (ran.result() instanceof Failure failure) {
            throw new Refusal(failure);
        }
        waiting |= ran.result() == null;
        return true;
    }

    private byte @Nullable [] firstKey(byte[] from) {
        List<Entry> first = transaction.scan(rest(from, 1), Long.MAX_VALUE);
        return first.isEmpty() ? null : first.getFirst().key();
    }

    /** Before the step has written anything. It notes no read beyond the last row, where writers would have to wait for it. */
    private List<Entry> page(byte[] from, int rows) {
        Range range = rest(from, rows);
        List<Entry> page = range.scan(transaction.base(), PAGE_BYTES);
        transaction.reads().add(range.seenBy(page, PAGE_BYTES));
        return page;
    }

    private Range rest(byte[] from, int rows) {
        return new Range(
                from, StateKeys.after(new Encoder().i64(shard.prefixOf(table)).toBytes()), rows, false);
    }

    private @Nullable String describe(byte[] key) throws Refusal {
        byte[] json = Arguments.<byte @Nullable []>convert(
                shard,
                limits,
                Code.SERVICE_ERROR,
                () -> table.key()
                        .asValue()
                        .toJsonWithin(
                                table.key().read(new Decoder(key, Long.BYTES, key.length - Long.BYTES)),
                                MOST_SHOWN_BYTES));
        return json == null ? null : new String(json, UTF_8);
    }
}
