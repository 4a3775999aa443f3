package dev.stillframe.core.updates.lead;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.OwnReadings;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.MethodSums;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.ReadFrame;
import dev.stillframe.core.updates.block.Task;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One try of an update: the reads that it calls at one frame, and their answers. An abandoned try's answers still arrive here, and
 * nobody looks. Like the jobs, it belongs to whoever the {@link WorkerHandoff} says.
 *
 * <pre>
 * RUNNABLE -&gt; AWAITING_ANSWERS -&gt; RUNNABLE or REFUSED
 * RUNNABLE -&gt; AWAITING_ORDER -&gt; RUNNABLE
 * </pre>
 */
final class Try {
    /** The recorded answers of one update, as a multiple of the limit on one value. */
    private static final int ANSWER_VALUES = 4;

    /** What it waits for. */
    enum State {
        /** Every question so far has its answer, so the update can run again. */
        RUNNABLE,
        /** At least one question has none. */
        AWAITING_ANSWERS,
        /** The last run had all its answers, and they are not yet known to be in order. Another would only end the same. */
        AWAITING_ORDER,
        /** A read was refused, or there was no room. This is final. */
        REFUSED
    }

    /** Starts a read, on the replica's thread. */
    interface Asker {
        Inquiries.Asked ask(Question question, Trail trail, long frame, Budget budget, Consumer<Conclusion> done);
    }

    final long frame;
    final Rounds rounds;
    final long begunAt;

    private final Catalog catalog;
    private final Node node;
    private final WorkerHandoff handoff;
    private final Asker asker;
    private final Budget budget;
    private final TryMemory memory;
    private final OwnReadings ownReadings = new OwnReadings();
    private final Map<Question, Conclusion> answers = new HashMap<>();
    private final Set<Question> outstanding = new HashSet<>();

    /** Answers that no run has asked for yet, and which so count toward none of its limits. */
    private final Map<Question, Conclusion> guessed = new HashMap<>();

    /** Those of the outstanding reads that have been started, which only the replica's thread may look into. */
    private final Map<Question, Inquiries.Asked> started = new HashMap<>();

    private State state = State.RUNNABLE;
    private @Nullable ReadFrame unordered;
    private @Nullable Failure refusal;
    private List<Range> calledReads = List.of();

    /** The group's count of ids when it last asked. */
    private long ids;

    private long answerBytes;

    Try(Node node, WorkerHandoff handoff, MemoryPool backlog, Asker asker, long frame, Catalog catalog, Rounds rounds) {
        this.node = node;
        this.handoff = handoff;
        this.asker = asker;
        this.frame = frame;
        this.catalog = catalog;
        this.rounds = rounds;
        this.begunAt = node.now();
        this.budget = Budget.of(node.limits());
        this.memory = new TryMemory(node.memory(), backlog);
    }

    State state() {
        return state;
    }

    /** False if its questions were put to other shards or by other code, or if another group may have written the update's shard since. */
    boolean holdsUnder(Catalog now, String shard) {
        return now.differsOnlyByMovesFrom(catalog)
                && now.homes().epochOf(shard) == catalog.homes().epochOf(shard);
    }

    Failure refusal() {
        require(State.REFUSED);
        return Objects.requireNonNull(refusal);
    }

    /** What its last run read. */
    ReadFrame unordered() {
        require(State.AWAITING_ORDER);
        return Objects.requireNonNull(unordered);
    }

    void awaitOrderOf(ReadFrame read) {
        unordered = read;
        move(State.RUNNABLE, State.AWAITING_ORDER);
    }

    void foundInOrder() {
        unordered = null;
        move(State.AWAITING_ORDER, State.RUNNABLE);
    }

    /** What its calls have read in the update's own shard. */
    List<Range> calledReads() {
        return calledReads;
    }

    long ids() {
        return ids;
    }

    long heldBytes() {
        return memory.heldBytes();
    }

    /** For the replica's thread. */
    boolean mayAwait(IntPredicate groups) {
        Inquiries.Asked last = null;
        // The questions of one round were asked together.
        for (Inquiries.Asked asked : started.values()) {
            if (!asked.equals(last) && asked.mayAwaitSilentGroup(groups)) {
                return true;
            }
            last = asked;
        }
        return false;
    }

    /** Adds the reads that the update has called itself, each with the steps of its own callees. */
    void addTo(MethodSums sums) {
        Comparator<Question> order = Comparator.comparing(Question::toString);
        Stream.concat(answers.keySet().stream(), outstanding.stream())
                .sorted(order)
                .forEach(question -> {
                    MethodSums.Sum sum = sums.of(catalog.serviceNameOf(question.shard()), question.method());
                    Conclusion answer = answers.get(question);
                    sum.calls++;
                    sum.unfinished += answer == null ? 1 : 0;
                    sum.steps += answer == null ? 0 : answer.spent().steps();
                });
    }

    boolean hasNoAnswerBut(List<Conclusion> used) {
        return new HashSet<>(used).containsAll(answers.values());
    }

    /** For a run of the update. Null if the question has yet to be asked. */
    @Nullable
    Conclusion answerTo(Question question) {
        require(State.RUNNABLE);
        Conclusion known = answers.get(question);
        return known != null || guessed.isEmpty() ? known : takeGuess(question);
    }

    /** Charges a guessed call to the try. One that does not fit is made again, and refused as any other. */
    private @Nullable Conclusion takeGuess(Question question) {
        Conclusion guess = guessed.remove(question);
        if (guess == null) {
            return null;
        }
        Budget spent = guess.spent();
        long withGuess = answerBytes + guess.result().size();
        if (!budget.covers(spent) || withGuess > mostAnswerBytes()) {
            return null;
        }
        budget.add(-spent.subReads(), -spent.steps(), -spent.bytes());
        answerBytes = withGuess;
        answers.put(question, guess);
        rounds.repeat(question);
        return guess;
    }

    /** Starts the reads that a run has found missing, once the open block has run. That run has itself read so many ranges. */
    void ask(BlockBuilder builder, Task task, Set<Question> missing, int reads) {
        ids = builder.run().ids();
        Collection<Question> guesses = rounds.guesses();
        rounds.start(missing);
        seekRoom(builder, task, memory.count(missing, reads));
        missing.forEach(question -> start(builder, task, question, budget));
        if (!guesses.isEmpty()) {
            Budget ofGuesses = Budget.of(node.limits());
            guesses.stream()
                    .filter(question -> !missing.contains(question))
                    .forEach(question -> start(builder, task, question, ofGuesses));
        }
        move(State.RUNNABLE, State.AWAITING_ANSWERS);
    }

    private void seekRoom(BlockBuilder builder, Task task, long bytes) {
        if (bytes == 0) {
            return;
        }
        builder.keep(bytes);
        builder.afterRun(() -> {
            if (memory.hasRoom(bytes)) {
                memory.hold(bytes);
            } else {
                refuse(Overload.MEMORY.failure(
                        "the leader has no room for what " + pathOf(task) + " has read and asks"));
            }
        });
    }

    /** A question that is paid from any budget but the try's own is a guess. */
    private void start(BlockBuilder builder, Task task, Question question, Budget paying) {
        Shard shard = task.invocation().shard();
        ServiceMethod method = task.invocation().method();
        Trail trail = new Trail(
                shard.asCaller(),
                List.of(new Question(shard.name(), method.name(), new byte[0])),
                method.readsOwnService() ? null : shard.name(),
                true);
        outstanding.add(question);
        Consumer<Conclusion> done = conclusion -> arrived(task, question, conclusion, paying != budget);
        builder.afterRun(() -> {
            if (state != State.REFUSED) {
                started.put(question, asker.ask(question, trail, frame, paying, done));
            }
        });
    }

    /** On the replica's thread. An open block may keep the jobs for long, and the lanes go on answering meanwhile. */
    private void arrived(Task task, Question question, Conclusion conclusion, boolean guess) {
        long bytes = HeapBytes.of(conclusion.result().size());
        if (conclusion.refusal() == null && !memory.mayArrive(bytes)) {
            handoff.pass(() -> refuse(noRoomForAnswers(task)));
            return;
        }
        memory.addArriving(bytes);
        handoff.pass(() -> {
            memory.addArriving(-bytes);
            if (!outstanding.remove(question)) {
                throw new IllegalStateException("a question of " + pathOf(task) + " has been answered twice");
            }
            started.remove(question);
            take(task, question, conclusion, guess);
            if (outstanding.isEmpty() && state != State.REFUSED) {
                move(State.AWAITING_ANSWERS, State.RUNNABLE);
            }
        });
    }

    private void take(Task task, Question question, Conclusion conclusion, boolean guess) {
        Failure refused = conclusion.refusal();
        if (refused != null) {
            if (!guess) {
                refuse(refused);
            }
            return;
        }
        if (!conclusion.readings().isEmpty()) {
            conclusion.readings().forEach(ownReadings::add);
            calledReads = ownReadings.rangesIn(task.invocation().shard());
        }
        long bytes = conclusion.result().size();
        if (!guess && answerBytes + bytes > mostAnswerBytes()) {
            refuse(tooManyAnswers(task));
        } else if (!memory.hasRoom(bytes)) {
            refuse(noRoomForAnswers(task));
        } else {
            answerBytes += guess ? 0 : bytes;
            memory.hold(HeapBytes.of(bytes));
            (guess ? guessed : answers).put(question, conclusion.with(List.of()));
        }
    }

    /** Adds up the reads as the update made them, however many of them were equal and ran once. */
    ReadFrame readFrame(Task task, Execution execution, List<Conclusion> used) throws Refusal {
        Heights heights = new Heights(node.topology().groupBound());
        Budget left = Budget.of(node.limits());
        left.add(0, -execution.steps(), 0);
        long usedBytes = 0;
        for (Conclusion answer : used) {
            heights.addAll(answer.heights());
            left.add(
                    -answer.spent().subReads(),
                    -answer.spent().steps(),
                    -answer.spent().bytes());
            usedBytes += answer.result().size();
        }
        Limit overdrawn = left.overdrawn();
        if (overdrawn != null) {
            throw new Refusal(Budget.over(overdrawn, node.limits(), pathOf(task)));
        }
        if (usedBytes > mostAnswerBytes()) {
            throw new Refusal(tooManyAnswers(task));
        }
        return new ReadFrame(frame, heights);
    }

    /** The last of several refusals counts. */
    private void refuse(Failure failure) {
        refusal = failure;
        move(state == State.REFUSED ? state : State.AWAITING_ANSWERS, State.REFUSED);
    }

    private void move(State from, State to) {
        require(from);
        if (to != State.REFUSED && (to == State.AWAITING_ANSWERS) == outstanding.isEmpty()) {
            throw new IllegalStateException("a try with " + outstanding.size() + " open questions cannot be " + to);
        }
        state = to;
    }

    private void require(State expected) {
        if (state != expected) {
            throw new IllegalStateException("a try is " + state + ", and not " + expected);
        }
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

    private static Failure noRoomForAnswers(Task task) {
        return Overload.MEMORY.failure("the leader has no room for the answers that " + pathOf(task) + " read");
    }

    private static String pathOf(Task task) {
        return task.invocation().shard().name() + "."
                + task.invocation().method().name();
    }
}
