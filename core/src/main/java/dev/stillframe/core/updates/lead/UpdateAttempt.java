package dev.stillframe.core.updates.lead;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.OwnReadings;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Answers;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Inputs;
import dev.stillframe.core.updates.block.ReadFrame;
import dev.stillframe.core.updates.block.Task;
import dev.stillframe.core.updates.block.Transaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tries of one update. A try runs the update, starts the reads that it asks for at one frame, and runs it again as
 * their answers come. It succeeds if its catalog and its {@link Premises} are unchanged since that frame.
 */
public final class UpdateAttempt implements Answers {
    /** The recorded answers of one update, as a multiple of the limit on one value. */
    private static final int ANSWER_VALUES = 4;

    /** Groups' times of day differ by less than this, unless some group's clocks are wrong. */
    private static final long NEAR_MICROS = 1_000_000;

    /** A run that can go into the block. */
    public record Ready(Execution execution, Inputs inputs) {}

    private record Ran(Task task, Execution execution) {}

    /** The reads at one frame. An abandoned try's answers still arrive here, and nobody looks. */
    private static final class Try {
        final long frame;
        final long timeMicros;
        final Budget budget;
        final Catalog catalog;
        final OwnReadings ownReadings = new OwnReadings();
        final Map<Question, Conclusion> answers = new HashMap<>();
        final Set<Question> outstanding = new HashSet<>();
        final Rounds rounds;

        /** Answers that no run has asked for yet, and which so count toward none of its limits. */
        final Map<Question, Conclusion> guessed = new HashMap<>();

        /** Those of the outstanding reads that have been started, which only the replica's thread may look into. */
        final Map<Question, Inquiries.Asked> started = new HashMap<>();

        final BitSet awaited = new BitSet();
        List<Range> calledReads = List.of();
        boolean awaitsSilentGroup;

        /** What its last run read, while that is not known to be in order. Another run would only end the same. */
        @Nullable
        ReadFrame unordered;

        /** The group's count of ids when it last asked. */
        long ids;

        long answerBytes;
        long heldBytes;

        /** Of its questions and of the ranges that it has read, those that are not in {@link #heldBytes} yet. */
        long uncountedBytes;

        int countedReads;

        /** Of its answers that wait at the turnstile. It belongs to the replica's thread. */
        long arrivingBytes;

        @Nullable
        Failure refusal;

        Try(long frame, long frameTimeMicros, Budget budget, Catalog catalog, Rounds.@Nullable Path earlier) {
            this.rounds = new Rounds(catalog, earlier, frameTimeMicros);
            this.catalog = catalog;
            this.timeMicros = rounds.timeMicros();
            this.frame = frame;
            this.budget = budget;
        }
    }

    private final LeaderContext leading;
    private final Node node;
    private final long after;
    private final long deadlineAt;

    /** At least what its group had sealed when the update arrived. */
    private final long sealedOnArrival;

    /** Until when it waits for any claim. */
    private final long patientUntil;

    private final List<Conclusion> used = new ArrayList<>();
    private final Set<Question> missing = new LinkedHashSet<>();
    private @Nullable Try current;
    private List<Range> reads = List.of();

    /** What its lost tries rested on. A new try may come to those rows only after its calls. */
    private Premises lost = Premises.NONE;

    private Rounds.@Nullable Path earlier;
    private long earliestMicros;

    /** When its present try began. */
    private long begunAt;
    /** Once it has lost a try, it claims what it read, so that a hot key cannot starve it. */
    private boolean claiming;
    /** Whether its last attempt left it waiting. */
    private boolean waiting;
    /** The frame of the last claim that it waited for. */
    private long yieldedFrame = RecentWrites.NO_FRAME;

    /** Until when it waits for claims on ids or the time, once it has begun to. */
    private long yieldsTurnUntil = Long.MAX_VALUE;

    /** {@code after} is the stamp that the update depends on. */
    public UpdateAttempt(LeaderContext leading, long after, long deadlineAt) {
        this(leading, after, deadlineAt, Long.MAX_VALUE);
    }

    public UpdateAttempt(LeaderContext leading, long after, long deadlineAt, long sealedOnArrival) {
        this.sealedOnArrival = sealedOnArrival;
        this.leading = leading;
        this.node = leading.node();
        this.after = after;
        this.deadlineAt = deadlineAt;
        // It keeps time for its commit and a reply that a silent group holds up, but always waits for a quick chain.
        long allowed = deadlineAt - node.now();
        this.patientUntil =
                node.now() + Math.max(allowed / 5, allowed - 2 * node.limits().micros(Limit.HOLD_MS));
    }

    public boolean hasConflicted() {
        return claiming;
    }

    /** Whether its try began longer ago than a silent group holds anything up, and it lays no claim. */
    public boolean hasLongAwaitedReads() {
        return !claiming
                && current != null
                && node.now() - begunAt >= node.limits().micros(Limit.HOLD_MS);
    }

    /** How many rounds of calls its try has started, each after the answers to the last. */
    public int rounds() {
        return current == null ? 0 : current.rounds.count();
    }

    /** Has its tries guess the calls of one that ran out of time. */
    public UpdateAttempt retracing(Rounds.@Nullable Path path) {
        earlier = path;
        return this;
    }

    /** The calls that another trial of this update should guess, after this refusal. */
    public Rounds.@Nullable Path pathAfter(Failure refusal) {
        boolean timedOut = refusal.code() == Code.DEADLINE || node.now() >= deadlineAt;
        Rounds.Path path = timedOut && current != null ? current.rounds.path() : null;
        // A time is kept only while the tries get on, and not through an outage.
        boolean stuck = current != null
                && !current.rounds.hasGotOn()
                && node.now() - begunAt >= node.limits().micros(Limit.HOLD_MS);
        return path != null && stuck ? path.untimed() : path;
    }

    public long heldBytes() {
        return bytesOf(lost.reads().size())
                + (earlier == null ? 0 : earlier.bytes())
                + (current == null ? 0 : current.heldBytes);
    }

    public long frame() {
        return current == null ? Long.MAX_VALUE : current.frame;
    }

    /** Makes the update ready for this block, or returns null if it must wait for a later one. */
    @Nullable
    public Ready attempt(BlockBuilder cut, Task.Maker maker) throws Refusal {
        if (cut.stamp() <= after) {
            return null;
        }
        if (isNearlyDue(cut) || !cut.admits(maker.subject())) {
            return null;
        }
        if (current != null && current.catalog != cut.run().catalog()) {
            // Its questions were put to other shards, or by other code.
            reads = List.of();
            begin(cut, cut.stamp());
        }
        if (current != null && hasConflict(current)) {
            restart(cut, cut.stamp());
        }
        if (current != null && wasOutrunByTheClock(current, cut)) {
            earlier = current.rounds.path();
            begin(cut, cut.stamp());
        }
        if (current != null && current.refusal != null) {
            throw new Refusal(current.refusal);
        }
        Ready ready = current != null && awaitsOthers(current, cut) ? null : run(cut, maker);
        waiting = ready == null;
        // One that is ready claims for the rest of this block, so that the others of its frame get in behind it.
        if (claiming && current != null) {
            leading.claimants().add(this);
            claim(cut, current, false);
        }
        return ready;
    }

    /** Once it is ready: refuses a token's frame if this group, or one that it read, may have lost what that frame showed. */
    public void requireKept(BlockBuilder cut, long token) throws Refusal {
        LostTime.requireKept(cut.run().catalog().lost(), token);
        for (Conclusion answer : used) {
            LostTime.requireKept(answer.lost(), token);
        }
    }

    private boolean awaitsOthers(Try attempt, BlockBuilder cut) {
        if (attempt.unordered != null && isInOrder(attempt.unordered, cut)) {
            attempt.unordered = null;
        }
        return attempt.unordered != null || !attempt.outstanding.isEmpty();
    }

    /** Begins its first try at the last block, if that suits, and starts its reads. {@code cut} will make no block. */
    public void startReads(BlockBuilder cut, Task.Maker maker) throws Refusal {
        if (current != null || !isFresh(cut.previousStamp()) || !cut.admits(maker.subject())) {
            return;
        }
        Ran ran = execute(cut, maker, cut.timeAt(cut.previousStamp()));
        if (ran.execution().result() == null) {
            reads = ran.execution().transaction().reads();
            Try attempt = begin(cut, cut.previousStamp());
            askMissing(cut, attempt, ran.task());
        }
    }

    private void claim(BlockBuilder cut, Try attempt, boolean carried) {
        if (!attempt.awaitsSilentGroup) {
            var read = new Premises(reads, attempt.calledReads, false, null);
            for (Premises premises : List.of(read, lost.rows(), lost.turn())) {
                Premises claimed = waiting ? premises : premises.shared();
                cut.claim(new BlockBuilder.Claim(claimed, attempt.frame, attempt.awaited, carried));
            }
        }
    }

    /**
     * Carries its claim into the next cut, on the replica's thread, and notes what its reads wait for. A group that is down
     * must not stop this one's updates. A slow one may delay those that conflict.
     */
    public void carryClaim(BlockBuilder cut) {
        Try attempt = Objects.requireNonNull(current);
        attempt.awaitsSilentGroup = mayAwait(attempt, leading.hold()::isSilent);
        for (int group : node.topology().groupNumbers()) {
            attempt.awaited.set(group, mayAwait(attempt, other -> other == group));
        }
        if (waiting) {
            claim(cut, attempt, true);
        }
    }

    @Override
    public @Nullable Result to(Question question) {
        Conclusion known = current == null ? null : current.answers.get(question);
        if (known == null && current != null && !current.guessed.isEmpty()) {
            known = takeGuess(current, question);
        }
        if (known == null) {
            missing.add(question);
            return null;
        }
        used.add(known);
        return known.result();
    }

    /** Charges a guessed call to the try. One that does not fit is made again, and refused as any other. */
    private @Nullable Conclusion takeGuess(Try attempt, Question question) {
        Conclusion guess = attempt.guessed.remove(question);
        if (guess == null) {
            return null;
        }
        Budget spent = guess.spent();
        long answerBytes = attempt.answerBytes + guess.result().size();
        if (!attempt.budget.covers(spent) || answerBytes > mostAnswerBytes()) {
            return null;
        }
        attempt.budget.add(-spent.subReads(), -spent.steps(), -spent.bytes());
        attempt.answerBytes = answerBytes;
        attempt.answers.put(question, guess);
        attempt.rounds.repeat(question);
        return guess;
    }

    /** A timer from a group whose time is a little ahead waits, or this shard's next update would be told an earlier time. */
    private boolean isNearlyDue(BlockBuilder cut) {
        long aheadMicros = earliestMicros - cut.timeAt(cut.stamp());
        return aheadMicros > 0 && aheadMicros <= NEAR_MICROS;
    }

    private boolean hasConflict(Try attempt) {
        return hasChanged(reads, attempt)
                || hasChanged(lost.reads(), attempt)
                || leading.recentWrites().haveChanged(attempt.calledReads, attempt.frame);
    }

    private boolean hasChanged(List<Range> ranges, Try attempt) {
        return leading.recentWrites().conflictWith(ranges, attempt.frame);
    }

    /** A jump of the cluster clock takes a frame out of every group's window, though a new one can be served. */
    private boolean wasOutrunByTheClock(Try attempt, BlockBuilder cut) {
        return attempt.refusal != null
                && attempt.refusal.code() == Code.UNAVAILABLE
                && cut.stamp() - attempt.frame > node.limits().micros(Limit.SNAPSHOT_WINDOW_MS);
    }

    private static boolean mayAwait(Try attempt, IntPredicate groups) {
        return attempt.started.values().stream().anyMatch(asked -> asked.mayAwaitSilentGroup(groups));
    }

    /** Sets the least that {@code cx.now()} gives. */
    public UpdateAttempt noEarlierThan(long micros) {
        earliestMicros = micros;
        return this;
    }

    private Ran execute(BlockBuilder cut, Task.Maker maker, long time) throws Refusal {
        used.clear();
        missing.clear();
        Ran ran = cut.guarded(maker.subject(), () -> {
            Task task = maker.make(cut.run().catalog(), node.limits());
            return new Ran(task, cut.run().execute(task, time, this, node.limits()));
        });
        cut.count(ran.execution());
        return ran;
    }

    private @Nullable Ready run(BlockBuilder cut, Task.Maker maker) throws Refusal {
        // Tries of one frame may commit in any order, so they share its time, until their shard has seen a later one.
        boolean overtaken =
                current != null && isOvertaken(current, maker.subject().shard());
        if (overtaken && earlier != null) {
            earlier = earlier.untimed();
        }
        long time =
                Math.max(earliestMicros, current == null || overtaken ? cut.timeAt(cut.stamp()) : current.timeMicros);
        Ran ran = execute(cut, maker, time);
        Task task = ran.task();
        Execution execution = ran.execution();
        if (execution.result() instanceof Failure failure && !failure.wasThrown()) {
            cut.show(execution.logged());
            throw new Refusal(failure);
        }
        if (!leading.fences().admit(cut, maker, task, execution)) {
            return null;
        }
        if (used.isEmpty() && missing.isEmpty()) {
            return unlessClaimed(cut, execution, time, null);
        }
        reads = execution.transaction().reads();
        Try attempt = current != null ? current : begin(cut, firstFrame(cut));
        boolean changed = hasChanged(reads, attempt);
        if (changed || hasLostIdsOrTime(cut, attempt, execution.transaction(), overtaken)) {
            // Other ids need no other frame, for which it would wait for a slow group again.
            restart(cut, changed || lost.timedShard() != null ? cut.stamp() : attempt.frame);
            return run(cut, maker);
        }
        if (!missing.isEmpty()) {
            askMissing(cut, attempt, task);
            return null;
        }
        if (cut.stamp() <= attempt.frame) {
            return null;
        }
        ReadFrame at = readFrame(attempt, task, execution);
        if (!isInOrder(at, cut)) {
            attempt.unordered = at;
            return null;
        }
        return unlessClaimed(cut, execution, time, at);
    }

    /** A time that was kept from an earlier try is older than the frame. */
    private boolean isOvertaken(Try attempt, String shard) {
        long since = attempt.rounds.keepsTime() ? RecentWrites.NO_FRAME : attempt.frame;
        return leading.recentWrites().hasToldLater(shard, since, attempt.timeMicros);
    }

    /**
     * Whether a run asks other questions than the last, having been given other ids or a later time. It would do so again
     * and again, so from now on it claims those.
     */
    private boolean hasLostIdsOrTime(BlockBuilder cut, Try attempt, Transaction transaction, boolean overtaken) {
        boolean otherIds = transaction.hasMadeIds() && cut.run().ids() != attempt.ids;
        String timed = overtaken ? transaction.timedShard() : null;
        if (missing.isEmpty()
                || !(otherIds || timed != null)
                || new HashSet<>(used).containsAll(attempt.answers.values())) {
            return false;
        }
        lost = otherIds ? lost.withIds() : lost;
        lost = timed != null ? lost.withTimeOf(timed) : lost;
        return true;
    }

    /**
     * Order at a stamp that this group sealed after the update had arrived means that its reads are fresh. That holds for this
     * block, and often for the one before, whose words come a round sooner.
     */
    private long firstFrame(BlockBuilder cut) {
        long previous = cut.previousStamp();
        return isFresh(previous) && !leading.recentWrites().conflictWith(reads, previous) ? previous : cut.stamp();
    }

    private boolean isFresh(long previous) {
        return previous > sealedOnArrival && previous > after;
    }

    /** If it is not and never will be, this begins another try. */
    private boolean isInOrder(ReadFrame at, BlockBuilder cut) {
        Heights groups = new Heights(node.topology().groupBound());
        groups.addAll(at.heights());
        groups.add(node.group(), 0);
        Verdict verdict = leading.frames().orders(at.frame(), groups);
        if (verdict == Verdict.RUN) {
            begin(cut, cut.stamp());
        } else if (verdict == Verdict.WAIT) {
            cut.afterRun(() -> leading.frames().seek(at.frame(), groups));
        }
        return verdict == Verdict.STAND;
    }

    private @Nullable Ready unlessClaimed(BlockBuilder cut, Execution execution, long time, @Nullable ReadFrame at) {
        List<Result> answers = used.isEmpty()
                ? List.of()
                : used.stream().map(Conclusion::result).toList();
        if (execution.result() instanceof Failure thrown) {
            return new Ready(execution, new Inputs(time, at, answers, thrown));
        }
        long frame = at == null ? RecentWrites.NO_FRAME : at.frame();
        // Updates that share no row need ids and the time too, and any number of claimants may wait for a slow group.
        boolean outOfTurn = cut.areTurnsWaived() || (yieldsTurnUntil != Long.MAX_VALUE && hasYieldedEnough(cut));
        BlockBuilder.Claim spoilt = cut.claimAgainst(
                execution.transaction(),
                frame,
                claim -> !(outOfTurn && claim.premises().needTurn()) && yieldsTo(claim, at));
        if (spoilt != null) {
            yieldedFrame = spoilt.frame();
            if (spoilt.premises().needTurn()) {
                yieldsTurnUntil =
                        Math.min(yieldsTurnUntil, node.now() + node.limits().micros(Limit.HOLD_MS) / 2);
            }
            return null;
        }
        if (outOfTurn) {
            cut.waiveTurns();
        }
        return new Ready(execution, new Inputs(time, at, answers, null));
    }

    /** Its reply will wait for a late group too, though not for one that has long been silent. */
    private boolean hasYieldedEnough(BlockBuilder cut) {
        long hold = node.limits().micros(Limit.HOLD_MS);
        return node.now() >= yieldsTurnUntil
                || node.topology().groupNumbers().stream()
                        .mapToLong(group -> cut.stamp() - cut.sealOf(group))
                        .anyMatch(late -> late > hold / 2 && late <= 2 * hold);
    }

    /** Once its patience is spent, it waits only for groups that it has read itself: no other may make it late. */
    private boolean yieldsTo(BlockBuilder.Claim claim, @Nullable ReadFrame at) {
        // Two tries that each waited for the other's frame would wait for ever.
        if (claim.carried() && (at != null || claim.frame() != yieldedFrame)) {
            return false;
        }
        return node.now() < patientUntil
                || (at != null
                        && claim.awaited().stream()
                                .noneMatch(group ->
                                        group != node.group() && at.heights().next(group) != group));
    }

    private void restart(BlockBuilder cut, long frame) {
        claiming = true;
        lost = lost.after(reads, current == null ? List.of() : current.calledReads);
        node.counters().increment(Counter.CONFLICTS);
        // Or each update that it has let through would make it claim again, and stop the next.
        boolean awaitedSilentGroup = current != null && current.awaitsSilentGroup;
        begin(cut, frame).awaitsSilentGroup = awaitedSilentGroup;
    }

    private Try begin(BlockBuilder cut, long frame) {
        Catalog catalog = cut.run().catalog();
        current = new Try(frame, cut.timeAt(frame), Budget.of(node.limits()), catalog, earlier);
        begunAt = node.now();
        cut.wantSeal(frame);
        return current;
    }

    private void askMissing(BlockBuilder cut, Try attempt, Task task) {
        attempt.ids = cut.run().ids();
        Collection<Question> guesses = attempt.rounds.guesses();
        attempt.rounds.start(missing);
        hold(cut, attempt, task);
        missing.forEach(question -> ask(cut, attempt, task, question, attempt.budget));
        if (!guesses.isEmpty()) {
            Budget ofGuesses = Budget.of(node.limits());
            guesses.stream()
                    .filter(question -> !missing.contains(question))
                    .forEach(question -> ask(cut, attempt, task, question, ofGuesses));
        }
    }

    /** Seeks room for what it keeps while it waits. The number of jobs bounds the first few kilobytes well enough. */
    private void hold(BlockBuilder cut, Try attempt, Task task) {
        attempt.uncountedBytes += bytesOf(missing.size() + Math.max(0, reads.size() - attempt.countedReads));
        attempt.countedReads = Math.max(attempt.countedReads, reads.size());
        for (Question question : missing) {
            attempt.uncountedBytes += HeapBytes.of(question.argument().length);
        }
        long bytes = attempt.uncountedBytes;
        if (bytes <= Backlog.SMALL_BYTES) {
            return;
        }
        attempt.uncountedBytes = 0;
        cut.keep(bytes);
        cut.afterRun(() -> {
            if (leading.backlog().hasRoom(attempt.heldBytes, bytes)) {
                attempt.heldBytes += bytes;
                leading.backlog().add(bytes);
            } else {
                attempt.refusal = new Failure(
                        Code.OVERLOADED, "the leader has no room for what " + pathOf(task) + " has read and asks");
            }
        });
    }

    private static long bytesOf(int rangesOrQuestions) {
        return (long) Range.ROW_OVERHEAD_BYTES * rangesOrQuestions;
    }

    /** A question with any budget but the try's own is a guess. */
    private void ask(BlockBuilder cut, Try attempt, Task task, Question question, Budget budget) {
        Shard shard = task.invocation().shard();
        ServiceMethod method = task.invocation().method();
        Trail trail = new Trail(
                shard.asCaller(),
                List.of(new Question(shard.name(), method.name(), new byte[0])),
                method.readsOwnService() ? null : shard.name());
        Terms terms = new Terms(attempt.frame, deadlineAt, trail, budget);
        attempt.outstanding.add(question);
        Consumer<Conclusion> done =
                conclusion -> arrived(attempt, task, question, conclusion, budget != attempt.budget);
        cut.afterRun(() -> {
            if (attempt.refusal == null) {
                attempt.started.put(question, leading.inquiries().ask(question, terms, mustWatchReads(), done));
            }
        });
    }

    /**
     * A claim holds only while its reads are known not to wait for a silent group, and what a reader waits for is not known.
     * For the replica's thread.
     */
    private boolean mustWatchReads() {
        return claiming && leading.inquiries().isAnySilent(leading.hold()::isSilent);
    }

    /** On the replica's thread. A cut may keep the jobs for long, and the lanes go on answering meanwhile. */
    private void arrived(Try attempt, Task task, Question question, Conclusion conclusion, boolean guess) {
        long bytes = HeapBytes.of(conclusion.result().size());
        if (conclusion.refusal() == null && !leading.backlog().mayArrive(attempt.arrivingBytes, bytes)) {
            leading.turnstile().pass(() -> attempt.refusal = noRoomForAnswers(task));
            return;
        }
        attempt.arrivingBytes += bytes;
        leading.backlog().addArriving(bytes);
        leading.turnstile().pass(() -> {
            attempt.arrivingBytes -= bytes;
            leading.backlog().addArriving(-bytes);
            answered(attempt, task, question, conclusion, guess);
        });
    }

    private static Failure noRoomForAnswers(Task task) {
        return new Failure(Code.OVERLOADED, "the leader has no room for the answers that " + pathOf(task) + " read");
    }

    private void answered(Try attempt, Task task, Question question, Conclusion conclusion, boolean guess) {
        attempt.outstanding.remove(question);
        attempt.started.remove(question);
        if (conclusion.refusal() != null) {
            attempt.refusal = guess ? attempt.refusal : conclusion.refusal();
            return;
        }
        if (!conclusion.readings().isEmpty()) {
            conclusion.readings().forEach(attempt.ownReadings::add);
            attempt.calledReads = attempt.ownReadings.rangesIn(task.invocation().shard());
        }
        long bytes = conclusion.result().size();
        if (!guess && attempt.answerBytes + bytes > mostAnswerBytes()) {
            attempt.refusal = tooManyAnswers(task);
        } else if (!leading.backlog().hasRoom(attempt.heldBytes, bytes)) {
            attempt.refusal = noRoomForAnswers(task);
        } else {
            attempt.answerBytes += guess ? 0 : bytes;
            attempt.heldBytes += HeapBytes.of(bytes);
            leading.backlog().add(HeapBytes.of(bytes));
            (guess ? attempt.guessed : attempt.answers).put(question, conclusion.with(List.of()));
        }
    }

    /** Adds up the reads as the update made them, however many of them were equal and ran once. */
    private ReadFrame readFrame(Try attempt, Task task, Execution execution) throws Refusal {
        Heights heights = new Heights(node.topology().groupBound());
        Budget left = Budget.of(node.limits());
        left.add(0, -execution.steps(), 0);
        long answerBytes = 0;
        for (Conclusion answer : used) {
            heights.addAll(answer.heights());
            left.add(
                    -answer.spent().subReads(),
                    -answer.spent().steps(),
                    -answer.spent().bytes());
            answerBytes += answer.result().size();
        }
        Limit overdrawn = left.overdrawn();
        if (overdrawn != null) {
            throw new Refusal(Budget.over(overdrawn, node.limits(), pathOf(task)));
        }
        if (answerBytes > mostAnswerBytes()) {
            throw new Refusal(tooManyAnswers(task));
        }
        return new ReadFrame(attempt.frame, heights);
    }

    private long mostAnswerBytes() {
        return ANSWER_VALUES * node.limits().get(Limit.VALUE_BYTES);
    }

    private Failure tooManyAnswers(Task task) {
        return new Failure(
                Code.OVER_BUDGET,
                "the answers that " + pathOf(task) + " read come to more than " + ANSWER_VALUES + " times "
                        + node.limits().describe(Limit.VALUE_BYTES));
    }

    private static String pathOf(Task task) {
        return task.invocation().shard().name() + "."
                + task.invocation().method().name();
    }
}
