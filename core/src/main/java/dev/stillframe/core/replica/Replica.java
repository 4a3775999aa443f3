package dev.stillframe.core.replica;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.backup.Pins;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.message.CallQueue;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.group.consensus.LogPosition;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.reads.export.Exports;
import dev.stillframe.core.reads.export.TornRows;
import dev.stillframe.core.reads.read.Intake;
import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.reads.read.LaneThread;
import dev.stillframe.core.reads.read.QuietRehearsal;
import dev.stillframe.core.reads.read.Rehearsal;
import dev.stillframe.core.reads.read.ReleaseRehearsal;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.WatchStream;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.survey.Survey;
import dev.stillframe.core.runtime.time.Chores;
import dev.stillframe.core.runtime.time.Load;
import dev.stillframe.core.updates.archive.BlockSource;
import dev.stillframe.core.updates.block.Block;
import dev.stillframe.core.updates.control.Controller;
import dev.stillframe.core.updates.propose.Proposer;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Deployer;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.core.updates.submit.Submissions;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One node, with a vote or without. A single thread calls every method, and callbacks run on that thread, perhaps before a call returns. */
public final class Replica {
    private static final long LONGEST_DRAIN_MICROS = 6_000_000;
    private static final long ADMIN_MICROS = 8_000_000;

    private final Node node;
    private final Protocols protocols;

    private final @Nullable Voter voter;
    private final Lull lull;
    private final CutLinks cutLinks = new CutLinks();
    private final @Nullable Stride stride;
    private final Dispatcher dispatcher;

    private @Nullable Runnable drained;
    private long drainUntil;

    private Replica(Node node, Worker.Job<Recovered> recovery) throws IOException {
        this.node = node;
        this.protocols = new Protocols(node, recovery);
        this.voter = protocols.voter;
        this.lull = new Lull(node, protocols);
        this.stride = voter == null ? null : new Stride(node, voter.replication, protocols.reads, lull);
        this.dispatcher = new Dispatcher(node, protocols, lull, stride);
    }

    /** Writes a new group's first state to an empty disk. Any other empty disk belongs to a blank replica. */
    public static void format(Disk disk) throws IOException {
        Raft.format(disk, LogPosition.ORIGIN);
    }

    /** The same, for a group that begins with some state. */
    public static void format(Disk disk, Checkpoint first) throws IOException {
        Raft.format(disk, Applier.positionOf(AppliedBlock.of(first)));
        StateFiles.seed(disk, first);
    }

    /** The same, for a group that begins with a changed copy of a backup's state, which need not fit in memory. */
    public static void format(Disk disk, DiskFile backup, UnaryOperator<Checkpoint> change) throws IOException {
        Header first = Header.read(new Decoder(StateFiles.seed(disk, backup, change)));
        Raft.format(disk, new LogPosition(first.height(), first.term()));
    }

    /** Whether a start would go on from a log or a checkpoint of release 0.1.0. It changes nothing. */
    public static boolean holdsFirstFormat(Disk disk) throws IOException {
        return Log.lastPayloads(disk).stream().anyMatch(Block::isOfFormatOne)
                || StateFiles.lastHeader(disk)
                        .map(bytes -> Header.read(new Decoder(bytes)))
                        .filter(header -> header.format() == 1 && header.height() > 0)
                        .isPresent();
    }

    /** Whether a disk holds nothing of its group. It changes nothing. */
    public static boolean isEmpty(Disk disk) throws IOException {
        return StateFiles.checkpointNames(disk).isEmpty() && Log.isEmpty(disk);
    }

    /** Recovers what the host's disk holds. */
    public static Replica start(Settings settings, Host host) throws IOException {
        return start(settings, host, () -> Recovered.from(settings, host));
    }

    /** The recovery is run only for a voter. */
    static Replica start(Settings settings, Host host, Worker.Job<Recovered> recovery) throws IOException {
        return new Replica(Node.of(settings, host), recovery);
    }

    /** Takes a batch from a peer, and keeps no reference to the array. */
    public void receive(int from, byte[] batch, int offset, int length) {
        dispatcher.receive(from, batch, offset, length);
    }

    /** Hears, every 50 ms or so, that one batch is still arriving from a peer, whose heartbeats wait behind it. */
    public void arriving(int peer) {
        if (!node.topology().hasNode(peer)) {
            return;
        }
        node.outbox().routes().heard(peer, node.host().monotonicMicros());
        protocols.exports.arriving(peer);
        if (voter != null && node.topology().areSiblings(peer, node.self())) {
            node.timers().refresh();
            voter.replication.raft.arriving(node.topology().replicaOf(peer));
            voter.replication.applier.transfer().arriving(node.topology().replicaOf(peer));
            node.timers().wakeIn(0);
        }
    }

    /** Hears that a link closed or was refused. This only speeds up failover. */
    public void linkDown(int peer) {
        if (!node.topology().hasNode(peer)) {
            return;
        }
        node.timers().refresh();

        protocols.feeds.linkDown(peer);
        protocols.submissions.linkDown(peer);
        protocols.reads.linkDown(peer);
        if (voter != null && node.topology().areSiblings(peer, node.self())) {
            voter.replication.raft.linkDown(node.topology().replicaOf(peer));
        }
    }

    /**
     * Goes on under a later topology, for which its settings must have room. The host has made that durable, and gives
     * it to every peer ahead of any batch that is sent from now on.
     */
    public void adopt(Topology later) {
        node.timers().refresh();
        node.timers().wakeIn(0);
        lull.end();
        node.settings().adopt(later);
        if (voter != null) {
            voter.replication.raft.regroup();
        }
    }

    /** Before the first turn, applies more of the log. Returns true once that is done, and its code is loaded or cannot be. */
    public boolean replay() {
        node.timers().refresh();
        return voter().replication.replay();
    }

    /** The last block that it has applied, which may not be committed. */
    public AppliedBlock tip() {
        return voter().ledger.tip();
    }

    /** Why it has no state to give a new group, as during a replay or a rebuild, or null if it has one. */
    public @Nullable Failure whyNoFounding() {
        return voter().replication.applier.mayServe()
                ? null
                : new Failure(
                        Code.UNAVAILABLE, node.topology().nodeName(node.self()) + " is still recovering its state");
    }

    /** What a new group starts with. */
    public byte[] founding() {
        return Founding.of(voter().ledger.certified());
    }

    /** Whether this spare still has the folder of a seat open, for its copy of that group's state. */
    boolean isCopying(int seat) {
        return protocols.control.isCopying(seat);
    }

    /** Without one it has no log, state or election to ask about. */
    public boolean hasGroup() {
        return voter != null;
    }

    public MembershipStatus membership() {
        return new MembershipStatus(
                node.topology(),
                node.settings().isReader(),
                voter == null ? -1 : voter.replication.raft.settledEpoch(),
                voter != null && voter.replication.raft.isEmpty(),
                node.clusterVersion());
    }

    /** Takes a client's call. {@code done} is called exactly once, by the deadline. */
    public void submit(Request request, Consumer<Response> done) {
        submit(request, null, KeyRights.NO_MARK, done);
    }

    /** Takes a client's watches, on a replica that has opened no lanes. Returns null if the watcher has heard a refusal already. */
    public @Nullable WatchStream watch(WatchRequest request, Watcher watcher) {
        node.timers().refresh();
        return protocols.reads.watch(request, watcher);
    }

    /** For a lane's thread: parses an update with the likely code, or gives null if that refuses it. */
    public @Nullable Parsed tryToParse(Request update) {
        try {
            return Parsed.of(update, likelyCatalog(), node.limits(), node.group());
        } catch (Refusal _) {
            return null;
        }
    }

    /** The same as the first, for an update that a lane has parsed if {@code parsed} is not null. See {@link KeyRights} for the mark. */
    public void submit(Request request, @Nullable Parsed parsed, long keyMark, Consumer<Response> done) {
        node.timers().refresh();
        if (!request.update()) {
            protocols.reads.submit(request, done);
            return;
        }
        protocols.updates.submit(request, parsed, keyMark, response -> {
            switch (response) {
                case Failure failure -> node.counters().failed(failure);
                case Answer _ -> node.counters().increment(Counter.UPDATES);
            }
            done.accept(response);
        });
    }

    /**
     * Starts a lane, or the one slow lane to which the others hand their long reads. Call it before the first turn: a replica
     * with no lanes runs reads in its own turns, as in a simulation. Any thread may call the waker, which must only ask for a turn.
     */
    public Intake openIntake(boolean slow, Function<Lane, LaneThread> threads, Runnable wakeReplica) {
        return protocols.reads.openIntake(slow, threads, wakeReplica);
    }

    /** Checks a jar, and installs or upgrades it in every group. */
    public void deploy(byte[] jar, int spread, Consumer<Response> done) {
        deploy(jar, spread, Consent.NONE, done);
    }

    /** The same, which may destroy what the operator has named. */
    public void deploy(byte[] jar, int spread, Consent consent, Consumer<Response> done) {
        deploy(jar, spread, consent, false, KeyRights.NO_MARK, done);
    }

    /** {@code keepCallers} refuses a jar that could fail the running version's clients. */
    public void deploy(
            byte[] jar, int spread, Consent consent, boolean keepCallers, long keyMark, Consumer<Response> done) {
        List<String> past = voter == null ? List.of() : PastReleases.all(voter.ledger.newestState());
        new Deployer(node, protocols.submissions, protocols.tokens, protocols.survey, protocols.cues)
                .keepingCallers(keepCallers)
                .forKey(keyMark)
                .deploy(jar, spread, consent, protocols.catalogs, past, done);
    }

    /** Gives a group that has just been added the applications that this node's group runs. */
    public void equip(int group, Consumer<Response> done) {
        Failure recovering = whyNoFounding();
        if (recovering != null) {
            done.accept(recovering);
            return;
        }
        node.timers().refresh();
        protocols.control.outfitter().equip(group, done);
    }

    /**
     * How far the latest change of the cluster's nodes has come, or null unless this replica leads.
     *
     * @param attending whether the asker is a command that will have new nodes started
     */
    public @Nullable Progress progress(boolean attending) {
        node.timers().refresh();
        Controller controller = protocols.control.controller();
        return controller == null ? null : controller.progress(attending);
    }

    /** Deletes what is left of a removed service, or of a removed table that is named {@code service.table}. */
    public void drop(String name, Consumer<Response> done) {
        drop(name, KeyRights.NO_MARK, done);
    }

    /** The same, for a client key. */
    public void drop(String name, long keyMark, Consumer<Response> done) {
        node.timers().refresh();
        new Deployer(node, protocols.submissions, protocols.tokens, protocols.survey, protocols.cues)
                .forKey(keyMark)
                .drop(name, done);
    }

    /** Passes an operator's command to the leader of a group, and gives its reply. */
    public void administer(int group, Command command, Consumer<Response> done) {
        administer(group, command, KeyRights.NO_MARK, done);
    }

    /** The same, for a client key. */
    public void administer(int group, Command command, long keyMark, Consumer<Response> done) {
        node.timers().refresh();
        if (!node.topology().hasGroup(group)) {
            done.accept(new Failure(Code.BAD_REQUEST, "there is no group " + Topology.groupName(group)));
        } else {
            protocols.submissions.submit(
                    group, command, keyMark, 0, node.now() + ADMIN_MICROS, (response, _) -> done.accept(response));
        }
    }

    /**
     * Does the work that is due, and sends each peer one batch. Call it after any events, and after the returned number
     * of microseconds at the latest.
     */
    public long turn() {
        lull.end();
        node.timers().chores().want();
        return takeTurn();
    }

    private long takeTurn() {
        node.timers().beginTurn();
        for (byte[] own = node.outbox().pollOwn();
                own != null;
                own = node.outbox().pollOwn()) {
            receive(node.self(), own, 0, own.length);
        }
        Chores chores = node.timers().chores();
        chores.beginTurn(voter != null && voter.replication.isInStride());
        protocols.serviceJobs.turn();
        if (voter != null) {
            voter.replication.absorb(protocols.reads.inquiries(), protocols.submissions);
            voter.feedServer.turn();
            voter.rowServer.turn();
        }
        protocols.cues.turn();
        boolean lulled = lull.lasts();
        if (!lulled) {
            serveCalls();
        }
        chores.run(this::serveCopies);
        node.timers().refresh();
        if (voter != null) {
            cutLinks.giveWay(node, voter.replication.raft, protocols.reads.inquiries());
            voter.replication.emit();
        }
        if (lulled) {
            chores.run(protocols.frames::turn);
        } else {
            protocols.frames.turn();
            protocols.reads.flush();
            lull.begin();
        }
        if (node.outbox().hasOwn() || (voter != null && voter.replication.hasWork())) {
            node.timers().wakeAt(node.now());
        }
        if (node.timers().isDue(node.outbox().parkedUntil())) {
            node.outbox().sendParked();
        }
        node.outbox().flush();
        finishDraining();
        return node.timers().untilNextTurn();
    }

    private void serveCopies() {
        if (voter != null) {
            voter.exportServer.turn();
            voter.pins.turn();
        }
        protocols.proofs.turn();
        protocols.exports.turn();
    }

    private void serveCalls() {
        protocols.feeds.turn();
        if (protocols.borrowed != null) {
            protocols.borrowed.turn();
            var _ = protocols.catalogs.current();
        }
        protocols.reads.turn();
        if (protocols.reads.rehearsal().wantsTurns()) {
            protocols.reads.rehearsal().turn(Statuses.hasRows(protocols));
        }
        protocols.updates.turn();
        protocols.control.turn();
        protocols.survey.turn();
        protocols.submissions.turn();
    }

    /** In place of {@link #turn}, if the only events since the last were batches and the log's writes. It takes none unless they call for one. */
    public long turnAfterBatches() {
        node.timers().refresh();
        if ((stride != null && stride.forgoStep())
                || node.timers().wakesWithin(0)
                || !node.outbox().isEmpty()) {
            return takeTurn();
        }
        if (voter != null && voter.rowServer.count() > 0) {
            // Certified rows need nothing of consensus, whose turn would cost more than they do.
            voter.rowServer.turn();
            node.outbox().flush();
        }
        return node.outbox().hasOwn() ? turn() : node.timers().untilNextTurn();
    }

    /** When a leader in lock step wants {@link #beginRound}, on the monotonic clock. */
    long roundAt() {
        Proposer proposer = voter == null ? null : voter.replication.proposer();
        return proposer == null ? Long.MAX_VALUE : proposer.seals().roundAt();
    }

    /** Asks the timekeepers on behalf of its next block. */
    void beginRound() {
        node.timers().refresh();
        Proposer proposer = voter().replication.proposer();
        if (proposer != null) {
            proposer.seals().beginRound();
        }
        Objects.requireNonNull(stride).finish(true);
    }

    /** See {@link Stride#step}. */
    boolean step() {
        node.timers().refresh();
        return stride != null && stride.step();
    }

    /** See {@link Submissions#isGathering}. */
    public boolean isGathering() {
        return protocols.submissions.isGathering();
    }

    boolean isCrowded() {
        return protocols.horizon.isCrowded();
    }

    /** See {@link Stride#startJob}. */
    void startJob() {
        node.timers().refresh();
        Objects.requireNonNull(stride).startJob();
    }

    /** Gives a held replica the load of its node's thread. */
    void shareThreadWith(Load whole) {
        node.load().shareThreadWith(whole);
    }

    /** Whether its thread has so much time to spare that it may as well run a worker's quick job itself. */
    public boolean isAtEase() {
        return node.load().isAtEase();
    }

    /** Hears that this thread has spent so long on a worker's job. */
    public void ranJob(long micros) {
        node.load().workedUnseen(micros);
    }

    /** Hears that a write of its log has ended. */
    void logWritten() {
        stepOrTurn(Stride::written);
    }

    void serviceJobEnded() {
        stepOrTurn(Stride::jobEnded);
    }

    private void stepOrTurn(Consumer<Stride> step) {
        node.timers().refresh();
        if (stride == null) {
            node.timers().wakeIn(0);
        } else {
            step.accept(stride);
        }
    }

    /** Hears that a turn took this much longer than the clock showed, as only a simulated one can. */
    public void workedUnseen(long micros) {
        node.load().workedUnseen(micros);
    }

    /** Begins a planned stop: hands over leadership, and finishes the calls under way. */
    public void drain(Runnable done) {
        node.timers().refresh();
        if (voter != null) {
            voter.replication.drain();
        }
        drained = done;
        drainUntil = node.now() + LONGEST_DRAIN_MICROS;
    }

    /** Ends a planned stop: leaves its vote to its next start. */
    void depart() {
        if (voter != null) {
            voter.replication.raft.depart();
        }
    }

    boolean mayExit() {
        return voter == null || voter.replication.raft.mayExit();
    }

    /** An operator's override: lets a bare majority of replicas that have not joined elect this one, and consents to what that loses. */
    public void forceElection() {
        voter().replication.raft.forceElection();
    }

    /** Hears that a link is being made to it. */
    public void expectCaller() {
        if (voter != null) {
            voter.replication.raft.expectCaller();
        }
    }

    /** Whether it can serve calls by itself. */
    public boolean isReady() {
        node.timers().glance();
        return Statuses.isReady(protocols);
    }

    /** While its process starts: whether the cluster is busy, and is served without it. */
    boolean isSpared() {
        return node.settings().isReader() ? rehearsal().isCovered() : protocols.horizon.isCrowded();
    }

    public Status status() {
        return Statuses.of(node, protocols);
    }

    /** Gives out states for backups. */
    public Pins pins() {
        return voter().pins;
    }

    public BlockSource blockSource() {
        return voter().blockSource;
    }

    /** Gives out tables' rows and changes. */
    public TornRows tornRows() {
        return voter().exportServer.tornRows();
    }

    public Exports exports() {
        return protocols.exports;
    }

    public Rehearsal rehearsal() {
        return protocols.reads.rehearsal();
    }

    public QuietRehearsal quietRehearsal() {
        return protocols.reads.quietRehearsal();
    }

    public ReleaseRehearsal releaseRehearsal() {
        return protocols.reads.releaseRehearsal();
    }

    public Survey survey() {
        return protocols.survey;
    }

    /** The newest code that it has loaded. */
    public Catalog catalog() {
        return protocols.catalogs.newest();
    }

    /** Any thread: that code, or some that it has just replaced. */
    public Catalog likelyCatalog() {
        return protocols.catalogs.latest();
    }

    public boolean isLeader() {
        return voter != null && voter.replication.raft.isLeader();
    }

    /** Only a leader has any, so that a sum over nodes counts each shard once. */
    public List<ShardFigures> shardFigures() {
        return isLeader() ? voter().replication.census.shards(catalog()) : List.of();
    }

    /** Sets how much of {@link Settings#storeBytes} the store may use for now. */
    public void limitStore(long bytes) {
        protocols.store.limit(bytes);
    }

    /** The heap that recent snapshots take, beside the newest. */
    public long snapshotBytes() {
        return voter == null ? 0 : voter.ledger.retainedBytes();
    }

    public Memory memory() {
        return node.memory();
    }

    public Counters counters() {
        return node.counters();
    }

    /** The cluster clock, or 0 while it is not set. */
    public long clockMicros() {
        node.timers().glance();
        return node.clock().now();
    }

    /** When the first timer in the last certified block is due, or never. */
    public long firstTimerMicros() {
        return voter == null
                ? Long.MAX_VALUE
                : Math.min(
                        Timer.firstDueMicros(voter.ledger.certified().state()),
                        CallQueue.firstDueMicros(voter.ledger.certified().state()));
    }

    /** The time that services saw in the last certified block, or 0 unless this replica leads. */
    public long certifiedTimeMicros() {
        if (voter == null || voter.replication.proposer() == null) {
            return 0;
        }
        AppliedBlock block = voter.ledger.certified();
        return Skew.of(block.state().get(Skew.key())).timeAt(block.stamp());
    }

    /**
     * Certified blocks as JSON lines, from a height or else the oldest that is still kept, and about {@code maxBytes} of
     * them.
     */
    public byte[] log(long fromHeight, int maxBytes) {
        return logPage(fromHeight, maxBytes).get();
    }

    /** The same, written on a worker, since that runs services' constructors. */
    public void log(long fromHeight, int maxBytes, Consumer<byte[]> done) {
        node.host().proofWorker().submit(logPage(fromHeight, maxBytes)::get, done);
    }

    private Supplier<byte[]> logPage(long fromHeight, int maxBytes) {
        return voter().replication
                .applier
                .history()
                .jsonLines(fromHeight, voter().ledger.certified().height(), maxBytes);
    }

    /** Its place in its group. Unlike {@link #status}, this starts nothing, not even the loading of an application. */
    @Override
    public String toString() {
        if (voter == null) {
            return "a reader";
        }
        Replication replication = voter.replication;
        int leader = replication.raft.leader();
        return VoterStatuses.role(replication) + " in term " + replication.raft.term() + " under "
                + (leader < 0 ? "no leader" : node.topology().nodeName(node.sibling(leader)));
    }

    /** For what callers ask only of a node that {@link #hasGroup}. */
    Voter voter() {
        return Objects.requireNonNull(voter, "this node has no vote");
    }

    private void finishDraining() {
        Runnable done = drained;
        if (done == null) {
            return;
        }
        boolean handedOver = voter == null || voter.replication.hasHandedOver();
        if ((handedOver && protocols.reads.count() + protocols.updates.count() == 0)
                || node.timers().isDue(drainUntil)) {
            drained = null;
            done.run();
        }
    }
}
