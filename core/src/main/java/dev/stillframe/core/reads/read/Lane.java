package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's reads. It runs them on the rows of the node's store, and turns to the replica's thread only for what it
 * lacks. Each method is for the lane's thread, unless it says otherwise.
 */
public final class Lane {
    /** Tasks that wait, for rows or for other nodes. */
    private static final int MOST_WAITING = 4096;

    /** Work from the replica's thread is refused once it has queued for this long behind this many others. */
    private static final long LONGEST_QUEUE_MICROS = 80_000;

    private static final int SHORT_QUEUE = 64;
    private static final long TURN_MICROS = 1_000;
    private static final int TURN_TASKS = 256;
    private static final long LONGEST_WAIT_MICROS = 60_000_000;

    final Reads reads;
    final Chains chains;
    final Tokens tokens;

    /** How many of {@link Assignments} it has. The replica's thread owns this. */
    int assigned;

    private final Node node;
    private final boolean slow;
    private final Mailbox inbox;
    private final LaneSource source;
    private final HomeReads homeReads = new HomeReads();

    /** Tasks that have begun go before new ones, so that work in hand is never wasted for the sake of more. */
    private final ArrayDeque<Task> woken = new ArrayDeque<>();

    private final ArrayDeque<Task> arrived = new ArrayDeque<>();
    private final Set<Task> waiting = new LinkedHashSet<>();
    private final AtomicReference<@Nullable Task> running = new AtomicReference<>();
    private final AtomicInteger count = new AtomicInteger();
    private List<Runnable> outgoing = new ArrayList<>();
    private long nextReviewAt = Long.MAX_VALUE;
    private long now;
    private int answers;

    Lane(Reads reads, boolean slow, Runnable wake) {
        this.reads = reads;
        this.node = reads.node;
        this.slow = slow;
        this.inbox = new Mailbox(wake);
        this.tokens = new Tokens(node.settings().tokenSecret());
        this.source = new LaneSource(this, reads.store.cursor());
        this.chains = new Chains(
                node.settings(),
                source,
                reads.footprint,
                node.counters(),
                this::clock,
                node.host().serviceLog());
    }

    /**
     * Queues a client's read. {@code done} is called exactly once, in a later {@link #turn}, by the deadline.
     *
     * @param waitedMicros how long ago the read reached this node
     */
    public void submit(Request request, long waitedMicros, Consumer<Response> done) {
        long arrivedAt = clock() - waitedMicros;
        long deadlineAt = arrivedAt + request.allowedMicros(node.limits());
        add(new ReadTask(
                this,
                new Work.Read(request),
                Task.Sender.LOCAL,
                arrivedAt,
                deadlineAt,
                outcome -> done.accept(reads.countResponse(outcome))));
    }

    /**
     * Runs what can run, for about a millisecond. Call it after any submissions, when woken, and after the returned
     * number of microseconds at the latest.
     */
    public long turn() {
        inbox.drain();
        now = clock();
        if (now >= nextReviewAt) {
            review();
        }

        long endsAt = now + TURN_MICROS;
        for (int left = slow ? 1 : TURN_TASKS; left > 0 && hasWork() && now < endsAt; left--) {
            if (woken.isEmpty()) {
                begin(arrived.remove());
            } else {
                run(woken.remove());
            }
            now = hasWork() ? clock() : now;
        }
        long wakeAt = Math.min(source.flush(now), waiting.isEmpty() ? Long.MAX_VALUE : nextReviewAt);
        flush();
        return hasWork() ? 0 : Math.clamp(wakeAt - now, 1, LONGEST_WAIT_MICROS);
    }

    /** Any thread: how many tasks have no outcome yet. */
    public int count() {
        return count.getOpaque();
    }

    /** Any thread: the call that a turn is in, which is the same object for as long as it is. */
    public @Nullable Request running() {
        Task task = running.getAcquire();
        return task == null ? null : task.work.request();
    }

    /** The replica's thread: gives no more work to a lane whose thread has stalled. */
    public void retire() {
        reads.assignments.retire(this);
    }

    /** Refuses whatever is still open. */
    public void close() {
        inbox.drain();
        Failure closed = new Failure(Code.UNAVAILABLE, "the thread that had this read has been replaced");
        Stream.of(waiting, woken, arrived).flatMap(Collection::stream).toList().forEach(task -> task.refuse(closed));
        toReplica(this::retire);
        flush();
    }

    /** The replica's thread: gives it work. {@code done} is called on the lane's. */
    Task assign(Work work, Task.Sender sender, long deadlineAt, Consumer<Outcome> done) {
        Task task = switch (work) {
            case Work.Read read -> new ReadTask(this, read, sender, node.now(), deadlineAt, done);
            case Inquiry inquiry -> new InquiryTask(this, inquiry, sender, node.now(), deadlineAt, done);
        };
        post(() -> add(task));
        return task;
    }

    /** Any thread. */
    void post(Runnable letter) {
        inbox.post(letter);
    }

    /** Any thread. */
    boolean isRunning(Task task) {
        return running.getAcquire() == task;
    }

    /** Has the replica's thread do something once this turn is over, so that a turn wakes it only once. */
    void toReplica(Runnable letter) {
        outgoing.add(letter);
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

    void forget(Task task) {
        count.setOpaque(count.getPlain() - 1);
        if (!waiting.isEmpty()) {
            waiting.remove(task);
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
        if (replied.response() instanceof Answer && !slow && ++answers % RecentReads.ONE_IN == 0) {
            toReplica(() -> reads.rehearsal.answered(request));
        }
        if (replied.response() instanceof Answer && !node.settings().isReader()) {
            homeReads.learn(request, replied.onlyGroup() == node.group());
        }
    }

    /** The consensus round that each call of a replicated read pays in its group. */
    Extras.Gate gate(long deadlineAt) {
        return (group, passed, refused) -> toReplica(() -> reads.barriers.pass(
                group, deadlineAt, failure -> post(failure == null ? passed : () -> refused.accept(failure))));
    }

    private void add(Task task) {
        count.setOpaque(count.getPlain() + 1);
        task.ready = true;
        arrived.add(task);
    }

    private void flush() {
        if (!outgoing.isEmpty()) {
            List<Runnable> letters = outgoing;
            outgoing = new ArrayList<>();
            reads.post(() -> letters.forEach(Runnable::run));
        }
    }

    private boolean hasWork() {
        return !woken.isEmpty() || !arrived.isEmpty();
    }

    /** A read is shed for how long it has queued, never for what it is, so a wide page fares as well as a narrow one. */
    private void begin(Task task) {
        boolean sheddable = !slow && task.work instanceof Work.Read;
        if (sheddable && waiting.size() >= MOST_WAITING) {
            task.refuse(
                    new Failure(Code.OVERLOADED, "this node is too busy, with " + waiting.size() + " reads under way"));
        } else if (sheddable && arrived.size() >= SHORT_QUEUE && now - task.arrivedAt > LONGEST_QUEUE_MICROS) {
            task.refuse(
                    new Failure(Code.OVERLOADED, "this node is too busy: the read has waited too long for a thread"));
        } else {
            run(task);
        }
    }

    private void run(Task task) {
        task.ready = false;
        if (!task.isHere()) {
            return;
        }
        if (now >= task.deadlineAt) {
            task.refuse(task.lateness());
            return;
        }
        task.steppedAt = now;
        running.setRelease(task);
        task.step();
        running.setRelease(null);
        if (!task.hasEnded()) {
            waiting.add(task);
            nextReviewAt = Math.min(nextReviewAt, task.reviewAt);
        }
    }

    private void review() {
        nextReviewAt = Long.MAX_VALUE;
        for (Task task : List.copyOf(waiting)) {
            if (task.reviewAt > now) {
                nextReviewAt = Math.min(nextReviewAt, task.reviewAt);
            } else if (now >= task.deadlineAt) {
                task.refuse(task.lateness());
            } else {
                reviewIn(task, Task.PATIENCE_MICROS);
                task.review();
            }
        }
    }

    private long clock() {
        return node.host().monotonicMicros();
    }
}
