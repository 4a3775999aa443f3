package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.metrics.OwnCounts;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One thread's reads. It runs them on the rows of the node's store, and turns to the replica's thread only for what it
 * lacks. Each method is for the lane's thread, unless it says otherwise.
 */
public final class Lane {
    private static final long TURN_MICROS = 500;
    private static final int TURN_TASKS = 256;
    private static final long LONGEST_WAIT_MICROS = 60_000_000;

    final Reads reads;
    final Intake intake;
    final Chains chains;
    final Tokens tokens;
    final OwnCounts counts;
    final LaneSource source;
    final SwitchWatch switches;

    private final Node node;
    private final boolean slow;
    private final LaneThread thread;
    private final Mailbox inbox;
    private final Letters outgoing;
    private final HomeReads homeReads = new HomeReads();

    /** Tasks that have begun go before new ones, so that work in hand is never wasted for the sake of more. */
    private final ArrayDeque<Task> woken = new ArrayDeque<>();

    private final Set<Task> waiting = new LinkedHashSet<>();

    /** Set during a step. Of the thread that ends the step and the one that relieves the lane, only one clears it. */
    private final AtomicReference<@Nullable OpenRead> running = new AtomicReference<>();

    private @Nullable Task stepping;

    /** The outcome of the task that is stepping, which must not reach the intake before the step is over. */
    private @Nullable Outcome pending;

    /** A read that the step has answered, which must wait likewise to be sampled. */
    private @Nullable Request unsampled;

    /** Set once the lane has found itself relieved: the only read that it still runs. */
    private volatile @Nullable OpenRead alone;

    private volatile boolean closed;
    private long nextReviewAt = Long.MAX_VALUE;
    private long turnEndsAt;
    private long stepBeganAt;
    private long now;

    Lane(Reads reads, Intake intake, Function<Lane, LaneThread> threads) {
        this.reads = reads;
        this.node = reads.node;
        this.intake = intake;
        this.slow = intake.slow;
        this.outgoing = new Letters(reads);
        this.tokens = reads.frames.newTokens();
        this.counts = intake.context.counters().newPart();
        this.source = new LaneSource(this, reads.store.cursor());
        this.switches = new SwitchWatch(reads, source);
        this.chains = new Chains(
                node.settings(),
                source,
                reads.node.memory(),
                intake.context.counters(),
                this::clock,
                intake.context.log());
        this.thread = threads.apply(this);
        this.inbox = new Mailbox(thread::wake);
    }

    /**
     * Runs what can run, for about half a millisecond. Call it after any submissions, when woken, and after the returned
     * number of microseconds at the latest. The thread may have lost the intake meanwhile: see {@link #isRelieved}.
     */
    public long turn() {
        now = clock();
        if (stepping != null) {
            endStep(stepping);
        } else {
            turnEndsAt = now + TURN_MICROS;
        }
        if (!isRelieved()) {
            intake.beginTurn(now);
        }
        inbox.drain();
        if (now >= nextReviewAt) {
            review();
        }

        for (int left = slow ? 1 : TURN_TASKS; left > 0 && hasWork() && now < turnEndsAt; left--) {
            Task task = woken.isEmpty() ? taskOf(intake.take(now)) : woken.remove();
            if (task != null && !run(task)) {
                return 0;
            }
            now = clock();
        }
        long wakeAt = Math.min(source.flush(now), waiting.isEmpty() ? Long.MAX_VALUE : nextReviewAt);
        outgoing.send();
        if (!isRelieved()) {
            wakeAt = Math.min(wakeAt, intake.endTurn(now));
        } else if (waiting.isEmpty()) {
            closed = true;
        }
        return closed || hasWork() ? 0 : Math.clamp(wakeAt - now, 1, LONGEST_WAIT_MICROS);
    }

    /** Runs the constructors of an update's argument, watched like a read. Gives null if its like has stalled. */
    public <T> @Nullable T parse(Request update, Function<Request, @Nullable T> parser) {
        Work work = new Work.Read(update);
        if (intake.context.stalls().holds(work, slow)) {
            return null;
        }
        long beganAt = clock();
        var read =
                new OpenRead(work, Task.Sender.LOCAL, beganAt, beganAt + update.allowedMicros(node.limits()), _ -> {});
        running.setRelease(read);
        T parsed = parser.apply(update);
        leave(read);
        return parsed;
    }

    /** Any thread: whether a step has stalled, so that the intake, and all else of the host's, is another thread's now. */
    public boolean isRelieved() {
        return alone != null;
    }

    /** Any thread: whether it has been relieved, and has nothing left to do. */
    public boolean isClosed() {
        return closed;
    }

    LaneThread thread() {
        return thread;
    }

    /** Any thread: the read that a step is in. */
    @Nullable
    OpenRead running() {
        return running.getAcquire();
    }

    /** The replica's thread: takes the intake from this lane, if it is still in a step of that read. */
    boolean relieve(OpenRead read) {
        return running.compareAndSet(read, null);
    }

    /** Any thread. */
    void post(Runnable letter) {
        inbox.post(letter);
    }

    /** Has the replica's thread do something once this turn is over. */
    void toReplica(Runnable letter) {
        outgoing.add(letter);
    }

    void forgetCode() {
        source.forget();
        chains.forgetCode();
    }

    boolean isSlow() {
        return slow;
    }

    long now() {
        return now;
    }

    void schedule(Task task) {
        if (!task.ready && !task.hasEnded()) {
            task.ready = true;
            woken.add(task);
        }
    }

    void reviewIn(Task task, long micros) {
        task.reviewAt = Math.min(task.deadlineAt, clock() + micros);
        nextReviewAt = Math.min(nextReviewAt, task.reviewAt);
    }

    void ended(Task task, Outcome outcome) {
        if (!waiting.isEmpty()) {
            waiting.remove(task);
        }
        if (task == stepping) {
            pending = outcome;
        } else if (stepping != null) {
            throw new IllegalStateException("a step has ended a task other than its own");
        } else if (!isRelieved()) {
            intake.answer(task.read, outcome);
        } else if (task.read == alone) {
            intake.post(task.read, outcome);
        }
    }

    /** Whether a read that this node could run would be better off on a reader. */
    boolean prefersReader(Request request) {
        return !slow
                && reads.mayUseReader(now)
                && request.argument().length <= Relays.MOST_ARGUMENT_BYTES
                && !homeReads.staysHome(request);
    }

    void learn(Request request, Outcome.Replied replied) {
        if (replied.response() instanceof Answer) {
            unsampled = request;
            sampleUnlessStepping();
        }
        if (replied.response() instanceof Answer && !node.settings().isReader()) {
            homeReads.learn(request, node.settings().hasGroup() && replied.onlyGroup() == node.group());
        }
    }

    /** During a step, a lane cannot know whether the intake is still its own. */
    private void sampleUnlessStepping() {
        if (unsampled != null && stepping == null) {
            if (!isRelieved()) {
                intake.sample(unsampled);
            }
            unsampled = null;
        }
    }

    /** The consensus round that each call of a replicated read pays in its group. */
    Extras.Gate gate(long deadlineAt) {
        return (group, passed, refused) -> toReplica(() -> reads.barriers.pass(
                group, deadlineAt, failure -> post(failure == null ? passed : () -> refused.accept(failure))));
    }

    private boolean hasWork() {
        return !woken.isEmpty() || (!isRelieved() && intake.hasQueue());
    }

    private @Nullable Task taskOf(@Nullable OpenRead read) {
        if (read == null) {
            return null;
        }
        Task task = switch (read.work) {
            case Work.Read _, Work.Watched _ -> new ReadTask(this, read);
            case Inquiry inquiry -> new InquiryTask(this, read, inquiry);
        };
        read.task = task;
        return task;
    }

    /** Returns false if the step is not over. */
    private boolean run(Task task) {
        task.ready = false;
        if (!task.isHere()) {
            return true;
        }
        if (now >= task.deadlineAt) {
            refuseAsLate(task);
            return true;
        }
        stepping = task;
        stepBeganAt = now;
        running.setRelease(task.read);
        task.step();
        if (thread.lingersIn(task.work.request())) {
            return false;
        }
        endStep(task);
        return true;
    }

    private void endStep(Task task) {
        Outcome outcome = pending;
        pending = null;
        stepping = null;
        leave(task.read);
        sampleUnlessStepping();
        if (task.read.givesWay) {
            long endedAt = clock();
            node.precedence().longReadTook(endedAt - stepBeganAt, endedAt);
        }
        if (outcome != null) {
            ended(task, outcome);
        } else {
            waiting.add(task);
            nextReviewAt = Math.min(nextReviewAt, task.reviewAt);
        }
    }

    /** A lane that has been relieved drops its other tasks, whose reads have begun again on the next. */
    private void leave(OpenRead read) {
        if (!running.compareAndSet(read, null)) {
            alone = read;
            waiting.stream()
                    .filter(task -> task.read != read)
                    .toList()
                    .forEach(task -> task.end(new Outcome.Declined()));
        }
    }

    private void refuseAsLate(Task task) {
        Failure blame = intake.context.stalls().blame(task.read, now);
        task.refuse(blame == null ? task.lateness() : blame);
    }

    private void review() {
        nextReviewAt = Long.MAX_VALUE;
        for (Task task : List.copyOf(waiting)) {
            if (task.reviewAt > now) {
                nextReviewAt = Math.min(nextReviewAt, task.reviewAt);
            } else if (now >= task.deadlineAt) {
                refuseAsLate(task);
            } else {
                reviewIn(task, Task.PATIENCE_MICROS);
                task.review();
            }
        }
    }

    long clock() {
        return node.host().monotonicMicros();
    }
}
