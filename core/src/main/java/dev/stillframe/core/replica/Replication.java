package dev.stillframe.core.replica;

import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.across.rejoin.MissingBlocks;
import dev.stillframe.core.across.witness.Vouching;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.certify.Certifier;
import dev.stillframe.core.group.certify.Report;
import dev.stillframe.core.group.certify.Reporter;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.legacy.Conversion;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.frame.Ask;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.lead.Replies;
import dev.stillframe.core.updates.propose.Proposer;
import dev.stillframe.core.updates.propose.Strain;
import dev.stillframe.core.updates.reproduce.Objection;
import dev.stillframe.core.updates.reproduce.Reproducer;
import dev.stillframe.core.updates.submit.Forward;
import dev.stillframe.core.updates.submit.Submissions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's part in its own group: consensus, applying, certifying, and leading when that falls to it. */
final class Replication implements Raft.Events {
    private static final Logger LOG = LoggerFactory.getLogger(Replication.class);

    /** A follower with more entries to take is catching up. */
    private static final long MOST_UNTAKEN_HEIGHTS = 8;

    /** Long enough for one block. Under load there is always something newer to store. */
    private static final long STORING_MICROS = 50_000;

    final Ledger ledger;
    final Catalogs catalogs;
    final Leaders leaders;
    final Horizon horizon;
    final Frames frames;
    final Raft raft;
    final Applier applier;
    final Reporter reporter;
    final Reproducer reproducer;
    final Foresight foresight;
    final Census census;
    final DiskRoom room;
    final ClockSearch clockSearch;
    final ClockPoll clockPoll;
    final LogTail logTail;
    final Vouching vouching;
    final Tenure tenure;
    private final Node node;
    private final ServiceJobs jobs;
    private final EarlyCommands early;
    private final Conversion conversion;
    private final MissingBlocks missing;
    private @Nullable Certifier certifier;
    private @Nullable Copies copies;
    private @Nullable Proposer proposer;
    private @Nullable Strain strain;
    private Replies replies;
    private long ledTerm;
    private boolean draining;

    /** While a stopping leader stores what it has heard as a witness, when it gives that up. */
    private long storingUntil = Long.MIN_VALUE;

    private boolean abstaining;

    Replication(Node node, ServiceJobs jobs, Leaders leaders, Horizon horizon, Frames frames, Recovered recovered) {
        AppliedBlock base = recovered.base();
        this.node = node;
        this.jobs = jobs;
        this.early = new EarlyCommands(node.memory());
        this.ledger = new Ledger(node.settings(), base);
        this.catalogs = new Catalogs(node, ledger);
        this.leaders = leaders;
        this.horizon = horizon;
        this.frames = frames;
        this.reporter = new Reporter(node, ledger, horizon);
        this.reproducer = new Reproducer(node, ledger, catalogs, jobs);
        this.foresight = new Foresight(node, ledger);
        this.census = new Census(node, ledger, catalogs);
        this.room = new DiskRoom(node, recovered.room());
        this.replies = new Replies(node, leaders, -1);
        this.raft = Raft.open(node.settings(), node.host(), Applier.positionOf(base), recovered.log(), this);
        this.applier = new Applier(node, ledger, catalogs, recovered.checkpoints(), raft, jobs, room, this::rebuilt);
        this.conversion = new Conversion(node, ledger, raft, applier::append);
        this.missing = new MissingBlocks(ledger, raft, horizon);
        node.timers().refresh();
        this.logTail = new LogTail(raft, ledger, applier);
        long nonce = node.host().random().nextLong();
        this.vouching = new Vouching(node, raft, horizon, leaders, logTail, nonce);
        this.clockSearch = new ClockSearch(node, nonce);
        this.clockPoll = new ClockPoll(node, ledger);
        this.tenure = new Tenure(node, this, raft);
    }

    /** Whether this replica may answer from its own state. */
    boolean isServing() {
        return raft.joined() && applier.mayServe();
    }

    /** Whether its group has yet to rejoin the others, after an election that may have lost entries. */
    boolean isQuarantined() {
        return HistoryLoss.keepsQuarantined(ledger.certified())
                || (proposer != null && proposer.rejoiner().isQuarantined());
    }

    /** Whether its newest certified block is that old. */
    boolean hasStoodStillFor(long micros) {
        return !ledger.hasSealed(node.clock().now() - micros);
    }

    /** The leader's part, if this replica leads and has committed an entry of its term. */
    @Nullable
    Proposer proposer() {
        return proposer;
    }

    @Nullable
    Certifier certifier() {
        return certifier;
    }

    /** Whether it may stop without leaving its group to an election. */
    boolean hasHandedOver() {
        return !raft.isLeader() || (node.settings().isSoleVoter() && !isStoringSeals());
    }

    /** Applies more of the log, and returns true once that is done, and its code is loaded or cannot be. */
    boolean replay() {
        long before = ledger.tip().height();
        applier.catchUp();
        // Asking for the state applies the blocks. No turn does that yet, and the applier takes only so many unapplied
        // ones.
        boolean loaded = catalogs.of(ledger.tip().state()) != null;
        long height = ledger.tip().height();
        boolean applied = height >= raft.lastIndex() || height + 1 < raft.firstIndex();
        // A later block may replace a jar that cannot be loaded.
        return (applied && loaded)
                || (height == before && catalogs.problems().findAny().isPresent());
    }

    /** Whether its group has or may have lost updates, and goes on only with the right disks or an operator's consent. */
    boolean awaitsConsent() {
        return raft.lacksDisks()
                || isOnOldDisks()
                || (proposer != null && proposer.rejoiner().awaitsConsent());
    }

    /** Whether another node knows of a block that its group lacks, and the group has made none in its place. */
    boolean isOnOldDisks() {
        return (vouching.isRefuted() && !raft.lacksDisks()) || missing.awaitsConsent();
    }

    void drain() {
        draining = true;
        if (proposer != null && !proposer.storeWitnessedSeals()) {
            storingUntil = node.now() + STORING_MICROS;
        }
    }

    private boolean isStoringSeals() {
        if (proposer == null
                || node.timers().isDue(storingUntil)
                || (proposer.storeWitnessedSeals() && raft.commitIndex() == raft.lastIndex())) {
            storingUntil = Long.MIN_VALUE;
        }
        return storingUntil != Long.MIN_VALUE;
    }

    /** Returns whether the report calls for a turn. */
    boolean receive(int from, Report report) {
        return certifier != null
                && (certifier.receive(node.topology().replicaOf(from), report) || hasUncertifiedCommit());
    }

    boolean hasUncertifiedCommit() {
        return raft.commitIndex() > ledger.certified().height();
    }

    /** Whether work for the next block can wait: in a crowd, this tick has had its block, and the next will have a turn. */
    boolean awaitsTick() {
        long restMicros = proposer == null ? 0 : proposer.restMicros();
        return restMicros > 0 && node.timers().wakesWithin(restMicros);
    }

    void receive(int from, Ask ask) {
        if (proposer != null) {
            proposer.receive(ask);
        } else if (from == ask.asker() && raft.leader() >= 0 && !raft.isLeader()) {
            horizon.forward(ask, node.sibling(raft.leader()));
        }
    }

    void receive(Route route, Forward forward) {
        if (certifier == null || forward.term() != ledTerm) {
            replies.redirect(route, forward);
        } else if (proposer != null) {
            proposer.receive(route, forward);
        } else {
            early.offer(route, forward);
        }
    }

    /** The first half of a turn: takes in what consensus has decided. */
    void absorb(Inquiries inquiries, Submissions submissions) {
        node.timers().chores().run(this::trimHistory);
        applier.catchUp();
        if (applier.isRebuilding()) {
            reproducer.dropOutcomes();
        } else {
            reproducer.turn();
        }
        certify();
        missing.turn();
        clockPoll.turn(raft.isLeader());
        if (certifier != null
                && proposer == null
                && ledger.certified().header().term() == ledTerm
                && clockPoll.isSure()
                && clockSearch.settle(ledger.tip())
                && !missing.holdsBackLeader(false)) {
            if (Conversion.isDue(ledger.certified())) {
                conversion.turn();
                return;
            }
            proposer = new Proposer(
                    new Proposer.Parts(
                            node,
                            ledger,
                            raft,
                            catalogs,
                            inquiries,
                            submissions,
                            jobs,
                            applier.receipts(),
                            room,
                            leaders,
                            missing),
                    horizon,
                    frames,
                    new Proposer.Events() {
                        @Override
                        public void logged(BlockRun.Finished block, long payloadBytes) {
                            applier.append(block, payloadBytes);
                            Objects.requireNonNull(proposer).logged(block.block());
                        }

                        @Override
                        public void outvoted() {
                            applier.diverge();
                        }

                        @Override
                        public int otherRelease() {
                            return certifier == null ? 0 : raft.fitAmong(certifier.otherRelease());
                        }

                        @Override
                        public Objection objection() {
                            return reproducer.objection();
                        }
                    });
            replies = proposer.replies();
            early.drainTo(this::receive);
        }
    }

    private boolean mayCut() {
        return applier.hasState() && clockPoll.isSure() && !missing.holdsBackLeader(true);
    }

    /** Whether a turn would find no reason for this leader to stop. */
    boolean mayLead() {
        return mayCut() && leaders.term(node.group()) <= raft.term();
    }

    /** Cuts a block ahead of a turn, after all the checks that the turn would make first. */
    void cutEarly(Proposer leading) {
        missing.turn();
        clockPoll.turn(true);
        if (mayLead()) {
            leading.cut();
        }
    }

    /** The second half: proposes, replicates, and tells the others. */
    void emit() {
        if (proposer != null && mayCut()) {
            proposer.cut();
        }
        node.timers().chores().run(this::keepHouse);
        if (certifier == null && raft.joined() && horizon.isContactLate()) {
            node.health().alarm(node.now());
        }
        if (node.load().isSaturated()) {
            // One that has just started is cold, and would stall every group if the lead came back to it under load.
            raft.decline();
        }
        if (abstaining != ((draining && !isStoringSeals()) || applier.isRebuilding())) {
            abstaining = !abstaining;
            raft.abstain(abstaining);
        }
        if (proposer != null && certifier != null) {
            raft.insistOn(horizon.isCrowded() ? proposer.reproducers() | certifier.eager() : Raft.EVERY_FOLLOWER);
        }
        raft.expectEntries(horizon.isCrowded());
        tenure.turn();
        raft.hearOfTerm(leaders.term(node.group()));
        node.timers().wakeIn(raft.turn());
        vouching.turn(proposer != null);
        if (raft.isLeader() && raft.commitIndex() == raft.lastIndex()) {
            clockPoll.rideOnHeartbeats();
        }
        if (ledger.tip().height() < raft.lastIndex() && raft.isLeader()) {
            applier.catchUp();
        }
        if (certifier != null && strain != null && strain.wantsSample(node.now())) {
            strain.sample(node.now(), certifier.busiestPercent(proposer == null ? 0 : proposer.reproducers()));
        }
        if (proposer != null) {
            proposer.settle();
        }
        if (certifier != null) {
            certifier.pulse(proposer != null);
        } else {
            report();
        }
        clockSearch.ask(raft.isLeader());
    }

    void report() {
        if (raft.leader() >= 0) {
            int busyPercent = tenure.reportedPercent();
            reporter.report(node.sibling(raft.leader()), raft.term(), raft.lastIndex(), raft.joined(), busyPercent);
            horizon.tellFormerSeals(node.sibling(raft.leader()));
        }
    }

    private void trimHistory() {
        applier.history()
                .trim(Math.max(ledger.certified().height(), ledger.oldest().height()));
    }

    private void keepHouse() {
        if (horizon.isCrowded() && !node.topology().isOnReader(node.self())) {
            // A fault sends many nodes onto new code at once, and their compilers would take the cores from consensus.
            node.host().jit().yieldToClients(false);
        }
        applier.turn();
        foresight.turn();
        census.turn(raft.isLeader());
        room.turn(ledger.newestState().bytes(), raft.leader());
        ledger.fitDisk(room.windowBytes());
    }

    /** Whether blocks follow each other closely, and nothing else is going on. Only then may chores wait. */
    boolean isInStride() {
        return horizon.isCrowded()
                && !draining
                && raft.leader() >= 0
                && (proposer != null || certifier == null)
                && ledger.tip().height() + MOST_UNTAKEN_HEIGHTS >= raft.lastIndex()
                && !applier.isRebuilding()
                && !ledger.newestState().hasPagesOnDisk();
    }

    @Override
    public void send(int replica, Encoder message) {
        node.outbox().send(node.sibling(replica), Tag.RAFT, message);
    }

    @Override
    public void truncated(long firstRemovedIndex) {
        node.timers().chores().want();
        applier.truncateFrom(firstRemovedIndex);
    }

    @Override
    public void needsCheckpoint(long atLeastIndex) {
        node.timers().chores().want();
        applier.needCheckpoint(atLeastIndex);
    }

    @Override
    public void leaderChanged() {
        node.timers().chores().want();
        if (raft.leader() >= 0) {
            leaders.learn(node.sibling(raft.leader()), raft.term());
        }
        if (certifier != null && !(raft.isLeader() && raft.term() == ledTerm)) {
            LOG.info("{} no longer leads after term {}", node.topology().nodeName(node.self()), ledTerm);
            if (proposer != null) {
                proposer.abdicate();
            }
            certifier = null;
            copies = null;
            proposer = null;
            horizon.stopLeading();
            missing.stopLeading();
            early.drainTo(replies::redirect);
        }
        if (certifier == null && raft.isLeader()) {
            ledTerm = raft.term();
            certifier = new Certifier(node, ledger, horizon, ledTerm);
            copies = new Copies(node, raft, ledger);
            strain = new Strain(horizon::crowd, horizon::announce);
            node.counters().increment(Counter.ELECTIONS_WON);
            LOG.info("{} leads term {}", node.topology().nodeName(node.self()), ledTerm);
        }
    }

    @Override
    public boolean isVouchedFor() {
        return vouching.isVouchedFor();
    }

    @Override
    public boolean judgesOwnDisks() {
        return node.clusterVersion() >= Version.SEVEN;
    }

    @Override
    public boolean isIll(int replica) {
        return node.health().isIll(node.sibling(replica));
    }

    @Override
    public boolean isDoubted(int replica) {
        return node.health().isDoubted(node.sibling(replica));
    }

    private void rebuilt() {
        reporter.rebuilt();
        reproducer.reset();
    }

    void certify() {
        if (applier.isRebuilding()) {
            return;
        }
        long before = ledger.certified().height();
        reporter.certify();
        if (certifier != null && copies != null) {
            certifier.certify(copies.certifiableIndex());
        }
        node.counters().add(Counter.BLOCKS_CERTIFIED, ledger.certified().height() - before);
        // A replica that is alone has no peer to rebuild from, and its log is all that says what its state should be.
        boolean damaged = ledger.isDamaged() && node.topology().voting() > 1;
        if (damaged
                || reproducer.isOutvoted()
                || reporter.hasDiverged()
                || (certifier != null && certifier.isOutvoted())) {
            applier.diverge();
        }
    }

    /** Whether consensus has committed more in this turn than was certified, which needs no message if it is alone. */
    boolean hasWork() {
        return certifier != null
                && node.topology().voting() == 1
                && !applier.isRebuilding()
                && Math.min(raft.commitIndex(), ledger.tip().height())
                        > ledger.certified().height();
    }
}
