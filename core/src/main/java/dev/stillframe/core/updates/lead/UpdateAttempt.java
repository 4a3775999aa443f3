package dev.stillframe.core.updates.lead;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.MethodSums;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Inputs;
import dev.stillframe.core.updates.block.ReadFrame;
import dev.stillframe.core.updates.block.Task;
import dev.stillframe.core.updates.block.Transaction;
import dev.stillframe.core.updates.loan.LoanRun;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tries of one update. A {@link Try} runs the update, starts the reads that it asks for at one frame, and runs it again as
 * their answers come. It succeeds if its code, its shard and its {@link ReadSet} are unchanged since that frame.
 */
public final class UpdateAttempt {

    /** Groups' times of day differ by less than this, unless some group's clocks are wrong. */
    private static final long NEAR_MICROS = 1_000_000;

    /** A run that can go into the block. {@code borrowed} is null unless it is atomic. */
    public record Ready(
            Execution execution, Inputs inputs, @Nullable LoanRun borrowed) {}

    private record Ran(Task task, Execution execution, List<Conclusion> used, Set<Question> missing) {}

    private final LeaderContext leading;
    private final Node node;
    private final long after;
    private final long deadlineAt;

    private final Claims claims = new Claims();
    private final Yielding yielding;
    private final ColdRows.Wait rows;

    /** Null until it first calls a read. */
    private @Nullable Try current;

    /** Null unless it is atomic, or has run while rows of this group were lent. */
    private @Nullable LoanWait loans;

    /** What its last run that called reads has read itself. */
    private List<Range> reads = List.of();

    /** The answers that its last run took. */
    private List<Conclusion> used = List.of();

    private Rounds.@Nullable Path earlier;
    private long earliestMicros;
    private int roundsLostToOthers;
    private int runs;
    private long steps;

    /** Whether its last attempt left it waiting. */
    private boolean waiting;

    /** Whether its last run was plain, and counted for nothing because of a lent row. */
    private boolean readLentRow;

    // The replica's thread owns this.
    private Inquiries.@Nullable Asked lastAsked;

    public UpdateAttempt(LeaderContext leading, long after, long deadlineAt) {
        this.leading = leading;
        this.node = leading.node();
        this.after = after;
        this.deadlineAt = deadlineAt;
        this.yielding = new Yielding(node, deadlineAt);
        this.rows = leading.coldRows().new Wait();
    }

    /** Whether rows that it needs are being read from the disk. */
    public boolean awaitsRows() {
        return rows.isLoading();
    }

    public boolean hasConflicted() {
        return claims.areLaid();
    }

    /** Whether its try began longer ago than a silent group holds anything up, and it lays no claim. */
    public boolean hasLongAwaitedReads() {
        return !claims.areLaid() && current != null && isOld(current);
    }

    private boolean isOld(Try attempt) {
        return node.now() - attempt.begunAt >= node.limits().micros(Limit.HOLD_MS);
    }

    /** How many rounds of calls or of loans its try has started, each after the answers to the last. */
    public int rounds() {
        return Math.max(current == null ? 0 : current.rounds.count(), loans == null ? 0 : loans.rounds());
    }

    /** How many rounds were answered in vain, because their arguments changed. A slow or silent group adds none. */
    public int wastedRounds() {
        return Math.max(roundsLostToOthers, current == null ? 0 : current.rounds.strayedFrom());
    }

    /** Has its tries guess the calls of one that ran out of time. */
    public UpdateAttempt retracing(Rounds.@Nullable Path path) {
        earlier = path;
        return this;
    }

    /** The calls that another attempt at this update should guess, after this refusal. */
    public Rounds.@Nullable Path pathAfter(Failure refusal) {
        boolean timedOut = refusal.code() == Code.DEADLINE || node.now() >= deadlineAt;
        Rounds.Path path = timedOut && current != null ? current.rounds.path() : null;
        // Reuse cx.now() only while retries make progress, or a handler would see a stale time after an outage.
        boolean stuck = current != null && !current.rounds.hasGotOn() && isOld(current);
        return path != null && stuck ? path.untimed() : path;
    }

    /** Those of its last run. */
    public long steps() {
        return steps;
    }

    /** Its part of a trace. */
    public void writeTrace(JsonGenerator out) throws IOException {
        out.writeNumberField("steps", steps);
        out.writeNumberField("runs", runs);
        out.writeNumberField("rounds", rounds());
        out.writeBooleanField("conflicted", hasConflicted());
        var sums = new MethodSums();
        if (current != null) {
            current.addTo(sums);
        }
        sums.write(false, out);
    }

    public long heldBytes() {
        return TryMemory.bytesOf(claims.lost().reads().size())
                + (earlier == null ? 0 : earlier.bytes())
                + (current == null ? 0 : current.heldBytes())
                + (loans == null ? 0 : loans.waiter().heldBytes());
    }

    /** The end of a sentence that says which loan it waits for. Empty if none. */
    public String awaitedLoan() {
        return loans == null ? "" : loans.waiter().describe();
    }

    /** For a message, which has no caller whose deadline would end the wait. */
    public void giveUpIfStuckOnLoan(String handler) throws Refusal {
        if (node.now() >= deadlineAt && isStuckOnLoan()) {
            String awaited = awaitedLoan();
            letGo();
            throw new Refusal(Code.DEADLINE, handler + " could not be committed by its deadline" + awaited);
        }
    }

    public boolean keepsRows() {
        return loans != null && loans.waiter().keepsRows();
    }

    /** For an update that will not be attempted again. */
    public void letGo() {
        if (loans != null) {
            loans.waiter().leave();
        }
    }

    LoanWait loanWait() {
        loans = loans != null ? loans : new LoanWait(leading.loans(), yielding);
        return loans;
    }

    public long frame() {
        return current == null ? Long.MAX_VALUE : current.frame;
    }

    /** Makes the update ready for this block, or returns null if it must wait for a later one. */
    @Nullable
    public Ready attempt(BlockBuilder builder, Task.Maker maker) throws Refusal {
        if (builder.stamp() <= after) {
            return null;
        }
        if (isNearlyDue(builder) || !builder.admits(maker.subject())) {
            return null;
        }
        if (current != null
                && !current.holdsUnder(builder.run().catalog(), maker.subject().shard())) {
            reads = List.of();
            begin(builder, builder.stamp());
        }
        if (current != null && hasConflict(current)) {
            restart(builder, builder.stamp());
        }
        if (current != null && wasOutrunByTheClock(current, builder)) {
            earlier = current.rounds.path();
            begin(builder, builder.stamp());
        }
        boolean awaitsLoan = loans != null && loans.waiter().mustWait(builder.stamp());
        Ready ready = !awaitsLoan && !awaitsRows() && (current == null || isRunnable(current, builder))
                ? run(builder, maker)
                : null;
        waiting = ready == null;
        if (waiting && loans != null) {
            loans.claimIds(builder);
        }
        if (claims.areLaid() && current != null && !isStuckOnLoan()) {
            leading.claimants().add(this);
            claims.lay(builder, current, reads, waiting, false);
            if (!readLentRow && waiting && leading.loans().isSought()) {
                loanWait().waiter().reserve(builder.stamp(), claims.rows(current, reads));
            }
        }
        return ready;
    }

    /** Once it is ready: refuses a token's frame if this group, or one that it read, may have lost what that frame showed. */
    public void requireKept(BlockBuilder builder, long token, long mark) throws Refusal {
        LostTime.requireKept(builder.run().catalog().lost(), token, mark);
        for (Conclusion answer : used) {
            LostTime.requireKept(answer.lost(), token, mark);
        }
        if (loans != null) {
            LostTime.requireKept(loans.lost(), token, mark);
        }
    }

    private boolean isRunnable(Try attempt, BlockBuilder builder) throws Refusal {
        return switch (attempt.state()) {
            case RUNNABLE -> true;
            case AWAITING_ANSWERS -> false;
            case AWAITING_ORDER -> {
                boolean inOrder = isInOrder(attempt.unordered(), builder);
                if (inOrder) {
                    attempt.foundInOrder();
                }
                yield inOrder;
            }
            case REFUSED -> throw new Refusal(attempt.refusal());
        };
    }

    /**
     * Carries its claim into the next open block, on the replica's thread, and notes what its reads wait for. A group that is down
     * must not stop this one's updates. A slow one may delay those that conflict.
     */
    public void carryClaim(BlockBuilder builder) {
        Try attempt = Objects.requireNonNull(current);
        claims.watch(attempt, leading.seals()::isSilent);
        if (waiting) {
            claims.lay(builder, attempt, reads, true, true);
        }
    }

    /** A timer from a group whose time is a little ahead waits, or this shard's next update would be told an earlier time. */
    private boolean isNearlyDue(BlockBuilder builder) {
        long aheadMicros = earliestMicros - builder.timeAt(builder.stamp());
        return aheadMicros > 0 && aheadMicros <= NEAR_MICROS;
    }

    private boolean hasConflict(Try attempt) {
        return hasChanged(reads, attempt)
                || hasChanged(claims.lost().reads(), attempt)
                || leading.recentWrites().haveChanged(attempt.calledReads(), attempt.frame);
    }

    private boolean hasChanged(List<Range> ranges, Try attempt) {
        return leading.recentWrites().conflictWith(ranges, attempt.frame);
    }

    /** A jump of the cluster clock takes a frame out of every group's window, though a new one can be served. */
    private boolean wasOutrunByTheClock(Try attempt, BlockBuilder builder) {
        return attempt.state() == Try.State.REFUSED
                && attempt.refusal().code() == Code.UNAVAILABLE
                && builder.stamp() - attempt.frame > node.limits().micros(Limit.SNAPSHOT_WINDOW_MS);
    }

    /** Sets the least that {@code cx.now()} gives. */
    public UpdateAttempt noEarlierThan(long micros) {
        earliestMicros = micros;
        return this;
    }

    /** Null if it must wait for rows. */
    private @Nullable Ran execute(BlockBuilder builder, Task.Maker maker, long time) throws Refusal {
        if (loans != null) {
            loans.forgetRun();
        }
        var answers = new AnsweredRun(current, this, builder);
        var task = new Task[1];
        Execution execution = rows.run(builder, maker.subject(), view -> {
            task[0] = maker.make(builder.run().catalog(), node.limits());
            return builder.run().execute(view, task[0], time, answers, node.limits());
        });
        if (execution == null) {
            return null;
        }
        used = answers.used;
        runs++;
        steps = execution.steps();
        return new Ran(task[0], execution, used, answers.missing);
    }

    private @Nullable Ready run(BlockBuilder builder, Task.Maker maker) throws Refusal {
        // Tries of one frame may commit in any order, so they share its time, until their shard has seen a later one.
        boolean overtaken =
                current != null && isOvertaken(current, maker.subject().shard());
        if (overtaken && earlier != null) {
            earlier = earlier.untimed();
        }
        long time = Math.max(
                earliestMicros,
                current == null || overtaken ? builder.timeAt(builder.stamp()) : current.rounds.timeMicros());
        Ran ran = execute(builder, maker, time);
        if (ran != null
                && loans != null
                && ran.execution().transaction().timedShard() != null
                && loans.strays()
                && loans.microsSinceLastRun(builder) <= node.limits().micros(Limit.MAX_DEADLINE_MS)) {
            // It keeps its last time only if that is what leads to the rows which it has waited for,
            // and not through an outage.
            ran = execute(builder, maker, loans.lastMicros());
            if (ran != null && loans.strays()) {
                ran = execute(builder, maker, time);
            } else {
                time = loans.lastMicros();
            }
        }
        if (ran == null) {
            return null;
        }
        Task task = ran.task();
        Execution execution = ran.execution();
        AtomicRows atomic = execution.transaction().atomicRows();
        if (atomic != null) {
            Ready ready = loanWait().judge(builder, execution, atomic, time);
            return ready != null && leading.fences().admit(builder, maker, task, execution) ? ready : null;
        }
        Failure refusal = execution.result() instanceof Failure failure && !failure.wasThrown() ? failure : null;
        readLentRow = mayMeetLoans()
                && loanWait().waiter().awaitsWhatItRead(builder.stamp(), execution.transaction(), refusal != null);
        if (readLentRow) {
            return null;
        }
        if (refusal != null) {
            builder.show(execution.logged());
            throw new Refusal(refusal);
        }
        if (!leading.fences().admit(builder, maker, task, execution)) {
            return null;
        }
        if (used.isEmpty() && ran.missing().isEmpty()) {
            return unlessClaimed(builder, execution, time, null);
        }
        reads = execution.transaction().reads();
        // Order at the stamp of a block that may hold the update means that its reads are fresh.
        Try attempt = current != null ? current : begin(builder, builder.stamp());
        boolean changed = hasChanged(reads, attempt);
        if (changed || hasLostIdsOrTime(builder, attempt, ran, overtaken)) {
            // Other ids need no other frame, for which it would wait for a slow group again.
            restart(builder, changed || claims.lost().timedShard() != null ? builder.stamp() : attempt.frame);
            return run(builder, maker);
        }
        if (!ran.missing().isEmpty()) {
            attempt.ask(builder, task, ran.missing(), reads.size());
            return null;
        }
        if (builder.stamp() <= attempt.frame) {
            return null;
        }
        ReadFrame at = attempt.readFrame(task, execution, used);
        if (!isInOrder(at, builder)) {
            attempt.awaitOrderOf(at);
            return null;
        }
        return unlessClaimed(builder, execution, time, at);
    }

    private boolean mayMeetLoans() {
        return leading.loans().bindsUpdates() || loans != null;
    }

    /** It then claims nothing, since a group that is down must not stop this one's updates. */
    private boolean isStuckOnLoan() {
        return loans != null && loans.waiter().isStuck();
    }

    /** A time that was kept from an earlier try is older than the frame. */
    private boolean isOvertaken(Try attempt, String shard) {
        long since = attempt.rounds.keepsTime() ? RecentWrites.NO_FRAME : attempt.frame;
        return leading.recentWrites().hasToldLater(shard, since, attempt.rounds.timeMicros());
    }

    /**
     * Whether a run asks other questions than the last, having been given other ids or a later time. It would do so again
     * and again, so from now on it claims those.
     */
    private boolean hasLostIdsOrTime(BlockBuilder builder, Try attempt, Ran ran, boolean overtaken) {
        Transaction transaction = ran.execution().transaction();
        boolean otherIds = transaction.hasMadeIds() && builder.run().ids() != attempt.ids();
        String timed = overtaken ? transaction.timedShard() : null;
        if (ran.missing().isEmpty() || !(otherIds || timed != null) || attempt.hasNoAnswerBut(used)) {
            return false;
        }
        claims.loseTurn(otherIds, timed);
        // The first round is lost whenever a claim is laid, which is no sign of an update that cannot end.
        roundsLostToOthers += Math.max(0, attempt.rounds.count() - 1);
        return true;
    }

    /** If it is not and never will be, this begins another try. */
    private boolean isInOrder(ReadFrame at, BlockBuilder builder) {
        Heights groups = new Heights(node.topology().groupBound());
        groups.addAll(at.heights());
        groups.add(node.group(), 0);
        Verdict verdict = leading.frames().orders(at.frame(), groups);
        if (verdict == Verdict.RUN) {
            begin(builder, builder.stamp());
        } else if (verdict == Verdict.WAIT) {
            builder.afterRun(() -> leading.frames().seek(at.frame(), groups));
        }
        return verdict == Verdict.STAND;
    }

    private @Nullable Ready unlessClaimed(
            BlockBuilder builder, Execution execution, long time, @Nullable ReadFrame at) {
        if (mayMeetLoans()) {
            List<Range> called = current == null ? List.of() : current.calledReads();
            boolean writes = execution.result() instanceof Result.Value;
            if (!loanWait().waiter().admit(builder.stamp(), execution.transaction(), called, writes, null)) {
                return null;
            }
        }
        List<Result> answers = used.isEmpty()
                ? List.of()
                : used.stream().map(Conclusion::result).toList();
        if (execution.result() instanceof Failure thrown) {
            return new Ready(execution, new Inputs(time, at, answers, thrown), null);
        }
        return yielding.mustWait(builder, execution, at)
                ? null
                : new Ready(execution, new Inputs(time, at, answers, null), null);
    }

    /** Begins a try in the place of one that another update has spoilt. */
    private void restart(BlockBuilder builder, long frame) {
        claims.lose(reads, Objects.requireNonNull(current).calledReads());
        node.counters().increment(Counter.CONFLICTS);
        current = tryAt(builder, frame);
    }

    private Try begin(BlockBuilder builder, long frame) {
        claims.beginAnew();
        current = tryAt(builder, frame);
        return current;
    }

    private Try tryAt(BlockBuilder builder, long frame) {
        Catalog catalog = builder.run().catalog();
        var rounds = new Rounds(catalog, earlier, builder.timeAt(frame));
        builder.wantSeal(frame);
        return new Try(node, leading.turnstile(), leading.backlog(), this::ask, frame, catalog, rounds);
    }

    private Inquiries.Asked ask(Question question, Trail trail, long frame, Budget budget, Consumer<Conclusion> done) {
        var terms = new Terms(frame, deadlineAt, trail, budget);
        lastAsked = leading.inquiries().ask(question, terms, leading.seals()::of, lastAsked, done);
        return lastAsked;
    }
}
