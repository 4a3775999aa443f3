package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.read.OpenRead.State;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.WatchStream;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.reads.watch.Watches;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The one way in to a lane, for its clients' reads and for the replica's {@link Assignments}. It admits or refuses each,
 * and answers each once. The lane's thread owns it, and never touches it during a step. So when a step stalls, the intake
 * passes whole to a new lane on a new thread.
 */
public final class Intake {
    public static final Failure TOO_BUSY =
            Overload.READ_QUEUE.failure("this node is too busy: the read would have waited too long");

    /** Clients hold back all their reads at {@link #TOO_BUSY}, and the repeats of one bad call must not cause that. */
    private static final Failure TOO_MANY_HELD =
            Overload.LONG_CALLS.failure("this node has too many reads that wait behind a call that has stalled");

    private static final Failure UPDATES_FIRST = Overload.LONG_CALLS.failure(
            "the read runs long, and this node takes few such reads while its group cannot keep up with updates");

    static final int MOST_READS = 4096;

    /** On the slow lane. Each may take tens of milliseconds, so more could only miss their deadlines. */
    static final int MOST_LONG_READS = 32;

    /** So that the repeats of a bad call leave room for other reads. */
    static final int MOST_HELD = 256;

    private static final long REVIEW_MICROS = 10_000;

    final LaneContext context;
    final boolean slow;

    /** How many {@link Assignments} it has. The replica's thread owns this. */
    int assigned;

    private final Reads reads;
    private final Function<Lane, LaneThread> threads;
    private final Mailbox inbox = new Mailbox(() -> lane().thread().wake());
    private final QueueDelay delay = new QueueDelay();
    private final ArrayDeque<OpenRead> queued = new ArrayDeque<>();
    /** Updates' reads go before pages. Each round of them would otherwise wait out the queue, with its leader's memory and claims held. */
    private final ArrayDeque<OpenRead> ofUpdates = new ArrayDeque<>();

    private final BegunReads begun = new BegunReads();

    /** Those that are held, or alone. */
    private final List<OpenRead> aside = new ArrayList<>();

    private final AtomicInteger open = new AtomicInteger();
    private final Letters outgoing;
    private volatile @Nullable Lane lane;

    /** Made for the first watch. */
    private volatile @Nullable Watches watches;

    private long reviewAt;

    /** A wait for a stall is no sign of overload, so waits count from here. */
    private long requeuedAt;

    private long busySince;
    private boolean behind;
    private int taken;
    private int unsampled;

    Intake(Reads reads, LaneContext context, boolean slow, Function<Lane, LaneThread> threads) {
        this.reads = reads;
        this.context = context;
        this.slow = slow;
        this.threads = threads;
        this.outgoing = new Letters(reads);
    }

    /** Takes a client's read. {@code done} is called once, on the thread that then has the intake, and perhaps at once. */
    public void submit(Request request, Consumer<Response> done) {
        long now = reads.node.host().monotonicMicros();
        long deadlineAt = now + request.allowedMicros(reads.node.limits());
        Consumer<Outcome> counted = outcome -> done.accept(context.countResponse(outcome));
        admit(new OpenRead(new Work.Read(request), Task.Sender.LOCAL, now, deadlineAt, counted), now);
    }

    /** Takes a client's watches. Returns null if they are refused at once, which the watcher has then heard. */
    public @Nullable WatchStream watch(WatchRequest request, Watcher watcher) {
        Watches own = watches;
        if (own == null) {
            own = new Watches(reads.node, reads.store, reads.frames, new WatchRunner(reads, this));
            watches = own;
        }
        return own.open(request, watcher);
    }

    /** Any thread: has it keep its queue short for a while, as after an overload. */
    void feignOverload() {
        inbox.post(() -> delay.overflowed(lane().now()));
    }

    /** Any thread, for a gauge. */
    int watchCount() {
        Watches own = watches;
        return own == null ? 0 : own.count();
    }

    /** Any thread: has the thread that then has the intake do something. */
    void post(Runnable letter) {
        inbox.post(letter);
    }

    /** Whether its reads are only rehearsed, while other lanes serve. */
    @SuppressWarnings("ReferenceEquality")
    boolean isBackstage() {
        return context != reads.context;
    }

    /** What a read has lately taken. */
    public long nanosPerRead() {
        return (long) (1000 * delay.microsPerRead());
    }

    public boolean hasQueue() {
        return !queued.isEmpty() || !ofUpdates.isEmpty();
    }

    /** Any thread. */
    void post(OpenRead read) {
        inbox.post(() -> admit(read, lane().now()));
    }

    /** Any thread: the outcome of a read that is alone. */
    void post(OpenRead read, Outcome outcome) {
        inbox.post(() -> answer(read, outcome));
    }

    /** Any thread: how many have no outcome yet. */
    int count() {
        return open.getOpaque();
    }

    /** Any thread may ask, for a gauge. */
    public int queuedCount() {
        return queued.size() + ofUpdates.size();
    }

    /** Any thread. */
    Lane lane() {
        return Objects.requireNonNull(lane);
    }

    /** As {@link Lane#toReplica}, for what must outlast a lane. */
    void toReplica(Runnable letter) {
        if (lane().running() != null) {
            throw new IllegalStateException("an intake was touched during a step, when another thread may have it");
        }
        outgoing.add(letter);
    }

    /** The replica's thread, while no other has the intake: gives it a new lane, where what had begun begins again. */
    void startLane(@Nullable OpenRead stalled) {
        if (stalled != null && begun.remove(stalled)) {
            stalled.state = State.ALONE;
            aside.add(stalled);
        }
        for (OpenRead last; (last = begun.removeLast()) != null; ) {
            requeue(last);
        }
        requeuedAt = reads.node.now();
        Lane next = new Lane(reads, this, threads);
        lane = next;
        context.watchdog().watch(next);
        next.thread().start();
    }

    void beginTurn(long now) {
        busySince = behind ? busySince : now;
        inbox.drain();
        if (!aside.isEmpty() && now >= reviewAt) {
            reviewAt = now + REVIEW_MICROS;
            List<OpenRead> due = List.copyOf(aside);
            aside.clear();
            due.forEach(read -> review(read, now));
        }
    }

    /** Returns when it needs the next turn, if nothing arrives. While reads queue, the time between turns is theirs too. */
    long endTurn(long now) {
        Watches own = watches;
        long watchesAt = own == null ? Long.MAX_VALUE : own.turn(now);
        behind = hasQueue();
        if (taken > 0 || behind) {
            delay.spent(now - busySince, taken);
        }
        busySince = now;
        taken = 0;
        outgoing.send();
        return Math.min(watchesAt, aside.isEmpty() ? Long.MAX_VALUE : reviewAt);
    }

    /** Takes the first of the queue, and returns it unless it is shed after all, or held back. */
    @Nullable
    OpenRead take(long now) {
        OpenRead read = (ofUpdates.isEmpty() ? queued : ofUpdates).remove();
        if (hasWaitedTooLong(read, now)) {
            shed(read, now);
            return null;
        }
        if (mustGiveWay(read, now)) {
            answer(read, Outcome.refused(UPDATES_FIRST));
            return null;
        }
        if (context.stalls().holds(read.work, slow)) {
            read.state = State.HELD;
            setAside(read, aside.size() < MOST_HELD ? context.stalls().refusalOf(read, slow, now) : TOO_MANY_HELD);
            return null;
        }
        read.state = State.BEGUN;
        begun.add(read);
        taken++;
        return read;
    }

    /** The first outcome stands. */
    void answer(OpenRead read, Outcome outcome) {
        if (read.state != State.ANSWERED) {
            begun.remove(read);
            read.state = State.ANSWERED;
            open.setOpaque(open.getPlain() - 1);
            if (outcome instanceof Outcome.Replied(Failure failure, int _)
                    && failure.overload() != null
                    && read.work instanceof Work.Read(Request request)) {
                // With every reader down, the voters answer too few for a sample.
                sample(request);
            }
            read.done.accept(outcome);
        }
    }

    void sample(Request read) {
        if (!slow && ++unsampled >= context.recent().stride()) {
            int standsFor = unsampled;
            unsampled = 0;
            toReplica(() -> reads.rehearsal.sample(context.recent(), read, standsFor));
        }
    }

    /**
     * The rule for shedding. A read is refused as it arrives, when that costs least, if the queue is full. An inquiry
     * belongs to a call that has been let in already, so it is refused only for lack of room. So is the run of a
     * watch, and those leave most of a slow lane to reads.
     */
    void admit(OpenRead read, long now) {
        int others = open.getPlain();
        open.setOpaque(others + 1);
        boolean inquiry = read.work instanceof Inquiry;
        int most = inquiry ? 4 * MOST_READS : slow ? MOST_LONG_READS : MOST_READS;
        if (read.work instanceof Work.Watched) {
            admitWatched(read, slow ? others < most / 4 : others < most);
        } else if (others >= most || (!inquiry && isFull(read, now))) {
            shed(read, now);
        } else {
            lineOf(read).add(read);
        }
    }

    private ArrayDeque<OpenRead> lineOf(OpenRead read) {
        return read.work.isOfUpdate() ? ofUpdates : queued;
    }

    /** Its stream will ask again, and its refusal is no reason to keep clients' queue short. */
    private void admitWatched(OpenRead read, boolean hasRoom) {
        if (hasRoom) {
            queued.add(read);
        } else {
            refuse(read);
        }
    }

    private boolean isFull(OpenRead read, long now) {
        return delay.isFull(read.sender, queuedCount(), read.deadlineAt - now, now);
    }

    private boolean mustGiveWay(OpenRead read, long now) {
        return read.givesWay && !reads.node.precedence().admitsLongRead(now);
    }

    private boolean hasWaitedTooLong(OpenRead read, long now) {
        return read.work instanceof Work.Read
                && QueueDelay.wasTooLong(read.sender, queued.size(), now - Math.max(read.arrivedAt, requeuedAt));
    }

    private void shed(OpenRead read, long now) {
        delay.overflowed(now);
        refuse(read);
    }

    private void refuse(OpenRead read) {
        Failure why = slow
                ? Overload.LONG_CALLS.failure(
                        read.name() + " runs long, and this node has too many such reads under way")
                : TOO_BUSY;
        answer(read, Outcome.refused(why));
    }

    private void review(OpenRead read, long now) {
        if (read.state == State.HELD && !context.stalls().holds(read.work, slow)) {
            requeue(read);
            requeuedAt = now;
        } else if (read.state != State.ANSWERED) {
            setAside(read, context.stalls().refusalOf(read, slow, now));
        }
    }

    private void setAside(OpenRead read, @Nullable Failure refusal) {
        if (refusal == null) {
            aside.add(read);
        } else {
            answer(read, Outcome.refused(refusal));
        }
    }

    private void requeue(OpenRead read) {
        read.state = State.QUEUED;
        lineOf(read).addFirst(read);
    }
}
