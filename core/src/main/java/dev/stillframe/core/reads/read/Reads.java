package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.feed.ActingReader;
import dev.stillframe.core.reads.fetch.FetchBatch;
import dev.stillframe.core.reads.fetch.Fetches;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.reads.proof.Proofs;
import dev.stillframe.core.reads.proof.RowsBeingProved;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.WatchStream;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The replica's side of a node's reads: what its lanes share, and what they ask of it. Only its thread calls this. */
public final class Reads {
    /**
     * What reads need of the rest of a node.
     *
     * @param own null on a node that has no group
     * @param isFilled whether the store holds what it should
     * @param isLeaderless whether it is a replica that hears no leader
     */
    public record Parts(
            Store store,
            Frames frames,
            Fetches fetches,
            ActingReader acting,
            Catalogs catalogs,
            Barriers barriers,
            Proofs proofs,
            @Nullable OwnRows own,
            BooleanSupplier isFilled,
            BooleanSupplier isLeaderless) {}

    /** All that reads need of updates, which are built on them. */
    @FunctionalInterface
    public interface Barriers {
        /** Has a group commit a block, and gives null or why it did not. */
        void pass(int group, long deadlineAt, Consumer<@Nullable Failure> done);
    }

    /** For each lane that is at work, of up to {@link #MOST_WAITING_LANES}. They must leave that lane room for other reads. */
    static final int MOST_AWAITING_FRAMES = 1024;

    /** The replica's thread goes through all that wait, and less often the more they are. */
    private static final int MOST_WAITING_LANES = 4;

    private static final int MOST_REHEARSED_AWAITING = 64;

    /** With this many reads waiting for a frame, a reader offers them to other readers only. */
    private static final int FLOOD = 128;

    /** With this many reads open while some wait for rows, batching their fetches is worth a moment's delay. */
    private static final int CROWD = 16;

    private record Loading(byte @Nullable [] deployment, long deadlineAt, Runnable loaded) {}

    // Any thread may use these, as far as each says so.
    final Node node;
    final Store store;
    final Frames frames;
    final Fetches fetches;
    final ActingReader acting;
    final Catalogs catalogs;
    final LaneContext context;
    final RowsBeingProved beingProved = new RowsBeingProved();

    final Proofs proofs;
    final Assignments assignments;
    final Rehearsal rehearsal;
    final ReleaseRehearsal releaseRehearsal;
    private final QuietRehearsal quietRehearsal;
    final Barriers barriers;
    final RelayTargets targets;
    final Relays relays;
    private final RelayServer server;
    private final Inquiries inquiries;
    private final Mailbox mailbox;

    /** Lanes' errands for other groups. They lie here until a round can take them, and so wake this thread once a round. */
    private final Mailbox errands;

    private final List<Loading> loading = new ArrayList<>();
    private volatile Runnable wake = () -> {};

    /** Set where the host has opened no lanes. */
    private @Nullable OwnLanes ownLanes;

    private Catalog code = Catalog.EMPTY;
    private List<Release> releases = List.of();

    public Reads(Node node, Parts parts) {
        this.node = node;
        this.store = parts.store();
        this.frames = parts.frames();
        this.fetches = parts.fetches();
        this.acting = parts.acting();
        this.catalogs = parts.catalogs();
        this.proofs = parts.proofs();
        this.barriers = parts.barriers();
        this.mailbox = new Mailbox(() -> wake.run());
        this.errands = new Mailbox(() -> wake.run());
        this.assignments = new Assignments(node);
        this.context = new LaneContext(
                catalogs.forLanes(),
                catalogs.forLanes(),
                new AtomicInteger(),
                new Reuse(store),
                new Watchdog(node),
                new RecentReads(node),
                node.counters(),
                node.host().serviceLog());
        this.rehearsal = new Rehearsal(this);
        this.releaseRehearsal = new ReleaseRehearsal(this);
        this.quietRehearsal = new QuietRehearsal(this);
        this.targets = new RelayTargets(node);
        this.relays = new Relays(node, targets, frames::isLate);
        this.server = new RelayServer(
                node,
                parts.own(),
                fetches,
                assignments,
                frames::isPrompt,
                () -> parts.isFilled().getAsBoolean() && !rehearsal.isUnderWay(),
                parts.isLeaderless());
        this.inquiries = new Inquiries(this);
    }

    /** Starts a lane. {@code threads} makes its thread, and one for each lane that takes its place. */
    public Intake openIntake(boolean slow, Function<Lane, LaneThread> threads, Runnable wakeReplica) {
        wake = wakeReplica;
        Intake intake = new Intake(this, context, slow, threads);
        assignments.intakes().add(intake);
        intake.startLane(null);
        return intake;
    }

    /** Takes a client's read on the replica's thread. {@code done} is called there once, by the deadline. */
    public void submit(Request request, Consumer<Response> done) {
        ensureLanes();
        long deadlineAt = node.now() + request.allowedMicros(node.limits());
        assignments.assign(
                new Work.Read(request),
                Task.Sender.LOCAL,
                deadlineAt,
                outcome -> done.accept(context.countResponse(outcome)));
    }

    /** Takes a client's watches on a node whose lanes run in the replica's turns. Any other takes them at an {@link Intake}. */
    public @Nullable WatchStream watch(WatchRequest request, Watcher watcher) {
        ensureLanes();
        if (ownLanes == null) {
            throw new IllegalStateException("this node's lanes have threads of their own");
        }
        return assignments.intakes().getFirst().watch(request, watcher);
    }

    public Rehearsal rehearsal() {
        return rehearsal;
    }

    public ReleaseRehearsal releaseRehearsal() {
        return releaseRehearsal;
    }

    public QuietRehearsal quietRehearsal() {
        return quietRehearsal;
    }

    public Inquiries inquiries() {
        return inquiries;
    }

    public void receive(int from, Relay relay) {
        ensureLanes();
        server.receive(from, relay);
        if (relay.work() instanceof Inquiry inquiry) {
            context.recent().offer(inquiry);
        }
    }

    public void receive(int from, Relayed relayed) {
        relays.receive(from, relayed);
    }

    public void linkDown(int peer) {
        fetches.linkDown(peer);
        relays.linkDown(peer);
        rehearsal.linkDown(peer);
    }

    /** Does what the lanes have asked for. It comes before the turns of those whom they ask. */
    public void turn() {
        ensureLanes();
        fetches.checkLoans();
        if (code != catalogs.latest()) {
            code = catalogs.latest();
            context.watchdog().codeChanged();
            assignments.forgetCode();
            if (!code.releases().containsAll(releases)) {
                context.recent().forget();
            }
            releases = code.releases();
        }
        rehearsal.keep(releases);
        if (ownLanes != null) {
            ownLanes.turn(mailbox);
        }
        mailbox.drain();
        if (!loading.isEmpty()) {
            loading.removeIf(this::isOver);
        }
        if (errands.hasLetters() && fetches.isRoundDue()) {
            errands.drain();
        }
        node.outbox().routes().turn(node.now());
        fetches.turn();
        relays.turn();
        context.watchdog().turn();
        releaseRehearsal.turn();
        quietRehearsal.turn(releases);
        if (fetches.isBusy() && count() >= CROWD) {
            node.load().crowded(node.now());
        }
    }

    /** Sends the reads that updates have asked for in this turn. */
    public void flush() {
        if (inquiries.flush()) {
            relays.turn();
        }
    }

    /** The reads, and the pieces of work for others, that have no outcome yet. */
    public int count() {
        return (int) sum(intake -> Math.max(intake.assigned, intake.count()));
    }

    public void gauges(BiConsumer<Gauge, Long> gauge) {
        gauge.accept(Gauge.OPEN_READS, (long) count());
        gauge.accept(Gauge.OPEN_LONG_READS, sum(intake -> intake.slow ? intake.assigned : 0));
        gauge.accept(Gauge.QUEUED_READS, queuedCount());
        gauge.accept(Gauge.OPEN_WATCHES, sum(Intake::watchCount));
        gauge.accept(
                Gauge.WATCH_BYTES, node.memory().pool(Memory.Holder.WATCHES).bytes());
        gauge.accept(
                Gauge.WATCH_LIMIT_BYTES,
                node.memory().pool(Memory.Holder.WATCHES).shareBytes());
        gauge.accept(Gauge.SLOW_READS, context.watchdog().relievedLanes());
        gauge.accept(Gauge.OPEN_RELAYS, (long) relays.count());
        gauge.accept(Gauge.OPEN_FETCHES, (long) fetches.count());
    }

    void forgetResults() {
        context.reuse().forget();
        assignments.forgetCode();
    }

    boolean hasRoomToAwaitFrame(Intake asker) {
        if (asker.isBackstage()) {
            return frames.count() + frames.lateCount() < MOST_REHEARSED_AWAITING;
        }
        int fullLanes = frames.count() / MOST_AWAITING_FRAMES;
        return fullLanes == 0
                || fullLanes < Math.min(MOST_WAITING_LANES, sum(intake -> !intake.slow && intake.count() > 0 ? 1 : 0));
    }

    long queuedCount() {
        return sum(intake -> intake.slow ? 0 : intake.queuedCount());
    }

    /** Any thread: has the replica's thread do something in its next turn. */
    void post(Runnable letter) {
        mailbox.post(letter);
    }

    /** Any thread. */
    void fetch(FetchBatch errand) {
        (fetches.needsRound(errand) ? errands : mailbox).post(() -> fetches.start(errand));
    }

    /** Any thread: whether this node leaves reads to the readers, and one of those may be well. */
    boolean mayUseReader(long now) {
        return !node.settings().isReader() && targets.mayHaveReader(now);
    }

    void toReader(Work work, long deadlineAt, Consumer<Outcome> done) {
        if (work instanceof Work.Read) {
            relays.sendSoon(work, deadlineAt, targets.readers(), outcome -> {
                if (outcome instanceof Outcome.Declined) {
                    acting.readersFailed(fetches.budget().refusedAt());
                } else {
                    acting.readerServed();
                }
                done.accept(outcome);
            });
        } else {
            relays.send(work, deadlineAt, targets.readers(), done);
        }
    }

    /** Offers a read that is stuck here. */
    void toAnother(Work work, long deadlineAt, Consumer<Outcome> done) {
        // A busy reader's excess would set every voter filling a store and compiling, and so slow the seals it awaits.
        boolean flooded = node.settings().isReader() && frames.count() + frames.lateCount() >= FLOOD;
        relays.send(work, deadlineAt, flooded ? targets.readers() : targets.others(frames.isCrowded()), done);
    }

    void toGroup(int group, Work work, long deadlineAt, Consumer<Outcome> done) {
        relays.sendToGroup(group, work, deadlineAt, targets.replicasOf(group, fetches.steadyReplica(group)), done);
    }

    void load(byte @Nullable [] deployment, long deadlineAt, Runnable lacking, Runnable loaded) {
        if (catalogs.lacksJarOf(deployment)) {
            lacking.run();
        }
        loading.add(new Loading(deployment, deadlineAt, loaded));
    }

    private boolean isOver(Loading wanted) {
        if (catalogs.of(wanted.deployment()) == null) {
            return node.timers().isDue(wanted.deadlineAt());
        }
        wanted.loaded().run();
        return true;
    }

    private long sum(ToLongFunction<Intake> each) {
        long sum = 0;
        for (Intake intake : assignments.intakes()) {
            sum += each.applyAsLong(intake);
        }
        return sum;
    }

    private void ensureLanes() {
        if (ownLanes == null && assignments.intakes().isEmpty()) {
            ownLanes = new OwnLanes(this);
        }
    }
}
