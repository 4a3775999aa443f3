package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.message.Acknowledgements;
import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Courier;
import dev.stillframe.core.across.message.TimerSorting;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.move.Mover;
import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.across.rejoin.MissingBlocks;
import dev.stillframe.core.across.rejoin.Rejoiner;
import dev.stillframe.core.across.rejoin.TimelineHistory;
import dev.stillframe.core.across.reshard.Resharder;
import dev.stillframe.core.across.witness.WitnessedSeals;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.ReturnedRows;
import dev.stillframe.core.group.catalog.Sweep;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.PageLoads;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.frame.Ask;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.frame.Rides;
import dev.stillframe.core.runtime.frame.Seals;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Block;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.KeyInheritance;
import dev.stillframe.core.updates.block.ReceiptIndex;
import dev.stillframe.core.updates.block.Tip;
import dev.stillframe.core.updates.deploy.DeployJob;
import dev.stillframe.core.updates.deploy.IndexUpkeep;
import dev.stillframe.core.updates.deploy.LostDropJob;
import dev.stillframe.core.updates.deploy.SweepJob;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.BlockLoans;
import dev.stillframe.core.updates.lead.BlockTime;
import dev.stillframe.core.updates.lead.ColdRows;
import dev.stillframe.core.updates.lead.Fences;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.RecentWrites;
import dev.stillframe.core.updates.lead.RepairPace;
import dev.stillframe.core.updates.lead.Replies;
import dev.stillframe.core.updates.lead.Rerouting;
import dev.stillframe.core.updates.lead.StateQuota;
import dev.stillframe.core.updates.lead.StepJob;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.lead.WorkerHandoff;
import dev.stillframe.core.updates.loan.LoanNote;
import dev.stillframe.core.updates.loan.RowLoans;
import dev.stillframe.core.updates.mail.Mail;
import dev.stillframe.core.updates.mail.TimerJob;
import dev.stillframe.core.updates.reproduce.Finding;
import dev.stillframe.core.updates.reproduce.MissedRows;
import dev.stillframe.core.updates.reproduce.Objection;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Forward;
import dev.stillframe.core.updates.submit.Submissions;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One term's leader, from the moment that it has committed an entry of its own. It cuts blocks on a grid of the cluster
 * clock that all groups share, so under load they seal each stamp together and a held reply hardly waits.
 */
public final class Proposer {
    /** Only these count, since there may be any number of inboxes, and a command may be what frees them. */
    static final int MOST_COMMANDS = 20_000;

    /** A block that has deleted this many delivered messages begins on no other channel's. */
    private static final int MOST_PRUNED = 20_000;

    /** Blocks that may await their certificates. Beyond that, updates gather into a larger one. */
    private static final int MOST_UNCERTIFIED = 24;

    /**
     * A busy leader's blocks that may await their reproduction. A follower runs them one by one, so if it needs over a tick for
     * each, more would only queue.
     */
    private static final int MOST_UNLOGGED_WHEN_BUSY = 3;

    /** The time between further blocks, once reproduction takes longer than this. */
    private static final long SPARSE_MICROS = 50_000;

    /** Beside so many updates a block itself costs little, so gathering more would only make them late. */
    private static final int LARGE_BLOCK_UPDATES = 200;

    /** A group that has changed within this time will soon do so again, so its empty blocks keep in step with the other groups'. */
    private static final long IN_STEP_MICROS = 50_000;

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private final LeaderContext leading;
    private final CommandJobs commandJobs;
    private final ServiceJobs worker;
    private final WorkerHandoff turnstile = new WorkerHandoff();
    private final Pipeline pipeline;
    private final Horizon horizon;
    private final Crowding crowding;
    private final Mail mail;
    private final IndexUpkeep indexes;
    private final Mover mover;
    private final Resharder resharder;
    private final Rejoiner rejoiner;
    private final MissingBlocks missing;
    private final JobQueue chores = new JobQueue(this::ended);
    private final JobQueue updates = new JobQueue(this::ended);
    private final ColdChores coldChores;
    private final Admission admission;
    private final Tombstones tombstones;
    private final WitnessedSeals witnessedSeals;

    /** What the next blocks may forget of each channel. */
    private final Map<Channel, Long> prunes = new LinkedHashMap<>();

    private boolean stopping;
    private boolean sweeping;
    private boolean leftOver;
    private boolean lastWasFull;
    private boolean lastWasLarge;
    private long lastStamp;
    private boolean abdicated;
    private long offeredTick;
    private boolean news;

    /** What a leader needs from the rest of its replica. */
    public record Parts(
            Node node,
            Ledger ledger,
            Raft raft,
            Catalogs catalogs,
            Inquiries inquiries,
            Submissions submissions,
            ServiceJobs worker,
            ReceiptIndex receipts,
            DiskRoom room,
            Leaders leaders,
            MissingBlocks missing) {}

    /** What a leader tells the rest of its replica. */
    public interface Events {
        /** A block is in the log, and must be added to the ledger. */
        void logged(BlockRun.Finished block, long payloadBytes);

        /** Other replicas agree that this one computes wrongly. */
        void outvoted();

        /** The voters that run another release and keep up with the log, a bit for each. */
        int otherRelease();

        Objection objection();
    }

    /** At the newest certified block. */
    private long historyName = NamedSeal.UNNAMED;

    /** The stamp of the last logged block that did more than mark time. Witnesses store no later seal, so idleness costs them nothing. */
    private long changedAt;

    public Proposer(Parts parts, Horizon horizon, Frames frames, Events events) {
        this.node = parts.node();
        this.ledger = parts.ledger();
        this.raft = parts.raft();
        this.missing = parts.missing();
        this.horizon = horizon;
        this.changedAt = ledger.certified().stamp();
        this.crowding = new Crowding(node, horizon);

        this.tombstones = new Tombstones(node);
        this.witnessedSeals = new WitnessedSeals(node, horizon);
        this.worker = parts.worker();
        Seals seals = new Seals(node, horizon, ledger.certified().stamp());
        if (HistoryLoss.keepsQuarantined(ledger.certified())) {
            node.clock()
                    .hear(HistoryLoss.firstStamp(
                            ledger.certified(), horizon.ownSeal(), node.time().latest()));
            seals.dateNothingOlderThanNow();
        }

        var loads = new PageLoads(node, Long.MAX_VALUE);
        this.coldChores = new ColdChores(chores, loads, () -> news = true);
        Rides rides = new Rides(node, horizon);
        var repairs = new RepairPace(node, ledger, raft);
        var courier = new Courier(node, ledger, parts.leaders(), rides, seals::voucher, loads);
        this.leading = new LeaderContext(
                node,
                raft.term(),
                ledger,
                parts.catalogs(),
                parts.inquiries(),
                parts.receipts(),
                worker.quarantine(),
                turnstile,
                new LinkedHashSet<>(),
                seals,
                frames,
                courier,
                new Acknowledgements(rides),
                new RecentWrites(),
                new RowLoans(
                        node, ledger.tip().state(), courier.run(), HistoryLoss.keepsQuarantined(ledger.certified())),
                parts.leaders(),
                node.memory().pool(Memory.Holder.JOBS),
                new StateQuota(node, parts.room(), repairs),
                new ColdRows(node),
                loads,
                repairs,
                new Fences(parts.catalogs(), node.limits()),
                new Rerouting(node, parts.catalogs(), parts.submissions()),
                new Replies(node, parts.leaders(), raft.term()));
        this.admission = new Admission(leading, updates);
        this.pipeline = new Pipeline(leading, raft, events);
        this.mail =
                new Mail(leading, parts.leaders(), job -> turnstile.pass(() -> add(UntilStopped.ofMail(leading, job))));
        this.indexes = new IndexUpkeep(leading, job -> turnstile.pass(() -> add(UntilStopped.ofMail(leading, job))));
        var steps = new Steps(
                (after, step, logged) -> leading.admitChange(() -> add(new StepJob(after, step, logged))),
                KeyInheritance::bytesForEveryHeir,
                loads,
                parts.room());
        this.mover =
                new Mover(node, ledger, parts.catalogs(), parts.leaders(), steps, seals, leading.courier()::rearranged);
        this.resharder = new Resharder(node, ledger, parts.catalogs(), parts.leaders(), steps);
        this.commandJobs = new CommandJobs(leading, tombstones, mail, mover, resharder);
        this.rejoiner = new Rejoiner(
                node,
                ledger,
                raft,
                parts.catalogs(),
                parts.leaders(),
                steps,
                service -> turnstile.pass(() -> add(new LostDropJob(node, leading.courier(), service))));
    }

    public Replies replies() {
        return leading.replies();
    }

    public Seals seals() {
        return leading.seals();
    }

    public void receive(Route route, Forward forward) {
        if (!rejoiner.isQuarantined() && showsSecondFounding(forward.command())) {
            // The sender tries again in the next term, which is apart and waits for consent.
            raft.standAgain(true);
            return;
        }
        Ticket ticket =
                new Ticket(forward, route, node.now() + Math.clamp(forward.allowedMicros(), 0, Integer.MAX_VALUE));
        long bytes = forward.command() instanceof Command.Call call ? call.bytes() : 0;
        if (replies().unfinishedCount() >= MOST_COMMANDS
                || !node.memory().admitsJob(0, bytes)
                || !leading.replies().take(ticket)) {
            // When full it says nothing, as it cannot refuse before it has looked for a receipt. The sender tries
            // again.
            return;
        }
        if (rejoiner.isQuarantined() && needsRejoining(forward.command())) {
            // One that is not refused waits for the next term, which can look for its receipt.
            if (!rejoiner.isOver() && !leading.replies().mayHaveRun(ticket)) {
                leading.replies().refuse(ticket, Deployment.whileQuarantined(node.group()));
            }
            return;
        }
        if (forward.command() instanceof Command.Call update && !admission.admits(ticket, update.request())) {
            return;
        }
        if (forward.command() instanceof Command.Call) {
            crowding.arrived(
                    leading.replies().waitingCount() > 1,
                    leading.seals().wanted() > ledger.certified().stamp());
        }
        leading.backlog().add(bytes);
        Runnable start = () -> add(UntilStopped.ofCommand(leading, ticket, commandJobs.of(ticket)));
        if (forward.command() instanceof Command.Barrier) {
            // It changes nothing, so it has no place in the order.
            turnstile.pass(start);
        } else if (forward.command() instanceof Command.Call || forward.command() instanceof Command.Recall) {
            leading.admit(start, leading.replies().isAnswered(ticket) ? Long.MAX_VALUE : ticket.deadlineAt());
        } else {
            leading.admitChange(start);
        }
    }

    /** Whether the cluster is further than this group, as when that has been started again on a copy of its first files. */
    private boolean showsSecondFounding(Command command) {
        return switch (command) {
            case Command.Activate activate -> activate.anyRuns() && !Deployment.runsAny(ledger.newestState());
            case Command.Equip equip ->
                (Deployment.isUnconfirmed(ledger.newestState()) || !Deployment.runsAny(ledger.newestState()))
                        && Equipment.placeShardIn(equip.rows(), node.group());
            default -> false;
        };
    }

    /** A group that is apart may need a deployment, fewer timers or tables, or a change of the cluster's nodes to rejoin. */
    private static boolean needsRejoining(Command command) {
        return switch (command) {
            case Command.Call _,
                    Command.Recall _,
                    Command.MoveShard _,
                    Command.Stop _,
                    Command.RetireGroup _,
                    Command.DescribeShards _,
                    Command.ReshardService _ -> true;
            case Command.Condemn condemn -> !Leftovers.namesTable(condemn.name());
            case Command.Drop drop -> !Leftovers.namesTable(drop.name());
            case Command.Messages messages ->
                messages.triage().verb() != Triage.Verb.LIST_TIMERS
                        && messages.triage().verb() != Triage.Verb.CANCEL_TIMERS;
            default -> false;
        };
    }

    public Rejoiner rejoiner() {
        return rejoiner;
    }

    public Resharder resharder() {
        return resharder;
    }

    public Mover mover() {
        return mover;
    }

    public Mail mail() {
        return mail;
    }

    public void receive(int group, LoanNote note) {
        Runnable take = () -> {
            news = true;
            leading.loans().receive(group, note);
        };
        if (note.bringsRows()) {
            leading.admit(take);
        } else {
            turnstile.pass(take);
        }
    }

    /** Hears of each of its blocks that enters the log. */
    public void logged(Block block) {
        if (!block.isEmpty()) {
            changedAt = block.header().stamp();
        }
    }

    public void receive(Ask ask) {
        leading.seals().receive(ask);
    }

    public void receive(int replica, Finding finding) {
        pipeline.receive(replica, finding);
    }

    /** Whether the next block for the log is with its reproducer. */
    public boolean awaitsFinding() {
        return pipeline.awaitsFinding();
    }

    /** Logs the blocks that have been reproduced, and cuts another if one is due. */
    public void cut() {
        pipeline.advance();
        leading.seals().prepareCut(microsUntilCut(), intervalMicros());
        if (turnstile.isLent()) {
            return;
        }
        // A crowd's leader has many turns between two open blocks, and what these find is only for the next.
        long restMicros = restMicros();
        if (restMicros > 0) {
            node.timers().wakeIn(restMicros);
        } else if (!rejoiner.isQuarantined()) {
            if (!isStopped()) {
                mail.turn();
                indexes.turn();
            }
            leading.repairs().turn();
        }
        for (BlockBuilder spoilt : pipeline.takeSpoilt()) {
            spoilt.discarded();
            news = true;
        }
        if (!pipeline.hasTip()) {
            return;
        }
        Tip tip = pipeline.tip();
        if (rejoiner.isQuarantined() && HistoryLoss.isUnnoticed(tip.state(), raft.term())) {
            if (canPropose()) {
                notice(tip);
            }
            return;
        }
        if (rejoiner.isQuarantined() && jobCount() == 0 && TimerSorting.of(tip.state()) != null) {
            add(new TimerJob(node));
        }
        if (!sweeping && restMicros == 0 && Sweep.isUnderWay(tip.state())) {
            sweeping = true;
            add(new SweepJob(node.group(), leading.loans().newWaiter()));
        }
        long tick = tick();
        boolean sealDue = leading.seals().wanted() > tip.stamp()
                || beginsIdleStep(tick, tip)
                || (stopping && witnessedSeals.newerRow(tip.state()) != null);
        if (tick > Math.max(tip.stamp(), lastStamp)
                && (sealDue || news || (jobCount() > 0 && tick > offeredTick))
                && canPropose()
                && !leading.seals().holdsCut()) {
            if (BlockTime.needsCorrection(tip, node)) {
                correctTime(tip);
            } else {
                offer(tip, tick, sealDue);
            }
        }
    }

    private static boolean beginsIdleStep(long tick, Tip tip) {
        return tick / Seals.IDLE_MICROS > tip.stamp() / Seals.IDLE_MICROS;
    }

    /** This block has the next stamp of all, so that no frame from after the loss shows the state without its mark. */
    private void notice(Tip tip) {
        BlockBuilder builder = new BlockBuilder(leading, tip, pipeline.branch(), tip.stamp() + 1, Catalog.EMPTY);
        HistoryLoss.noticed(
                        raft.term(),
                        node.clock().now(),
                        missing.isConsented(tip.state()),
                        node.host().wallMicros())
                .enter(builder.writes(), missing.keptUntil(tip.stamp()));
        builder.want();
        Consumer<BlockBuilder> ending = pipeline.ending();
        endWithoutUpdates(builder, () -> ending.accept(builder), () -> conclude(builder, Map.of()));
    }

    /** This one has it too, so that no frame from after a leap of the stamps is read with the skew from before. */
    private void correctTime(Tip tip) {
        BlockBuilder builder = new BlockBuilder(leading, tip, pipeline.branch(), tip.stamp() + 1, Catalog.EMPTY);
        lastStamp = Math.max(lastStamp, builder.stamp());
        Consumer<BlockBuilder> ending = pipeline.ending();
        endWithoutUpdates(builder, () -> ending.accept(builder), () -> pipeline.add(builder, horizon.isCrowded()));
        node.timers().wakeIn(0);
    }

    /** Logs the blocks that have been reproduced, and returns whether that is all of them. */
    public boolean logAllReproduced() {
        pipeline.advance();
        return pipeline.size() == 0;
    }

    /** For a clean stop: has its next block store what it has heard as a witness. Returns whether the log has that already. */
    public boolean storeWitnessedSeals() {
        stopping = true;
        return witnessedSeals.newerRow(ledger.newestState()) == null;
    }

    /** Sends the replies that may go. */
    public void answer() {
        long ownSeal = ledger.certified().stamp();
        if (!TimelineHistory.isGivenBy(leading.courier().run(), historyName)) {
            historyName = TimelineHistory.nameOf(ledger.certified().state());
        }
        horizon.sealed(node.group(), new NamedSeal(historyName, Math.min(ownSeal, changedAt)));
        crowding.sealed(ownSeal);
        leading.seals().certified(ownSeal);
        leading.replies().turn(leading.seals(), ownSeal);
    }

    /** Acts on what has been certified and sealed, and says when the next block may be due. */
    public void settle() {
        long ownSeal = ledger.certified().stamp();
        answer();
        leading.seals().turn();
        leading.acknowledgements().turn(ownSeal);
        leading.loads().turn();
        new MissedRows(leading.coldRows().turn(ledger.newestState())).sendTo(node, reproducers());
        if (!rejoiner.isQuarantined()) {
            mover.turn();
            resharder.turn();
            leading.courier().turn();
        }
        rejoiner.turn();
        boolean busy = jobCount() > 0
                || leading.seals().wanted() > ledger.tip().stamp()
                || leading.replies().heldCount() > 0;
        long period = busy ? intervalMicros() : Seals.IDLE_MICROS;
        node.timers().wakeIn(period - node.clock().now() % period);
    }

    /** In a crowd, how long it is until the next tick, if this one has had its block. Otherwise 0. */
    public long restMicros() {
        return horizon.isCrowded() ? microsUntilCut() : 0;
    }

    /** The followers that must have each block at once, to reproduce the next. A bit stands for each. */
    public int reproducers() {
        return pipeline.reproducers();
    }

    public void abdicate() {
        abdicated = true;
        pipeline.abandon();
        Stream.of(
                        Memory.Holder.JOBS,
                        Memory.Holder.ANSWERS,
                        Memory.Holder.INBOXES,
                        Memory.Holder.OUTGOING,
                        Memory.Holder.LOANS)
                .forEach(node.memory()::clear);
        leading.coldRows().close();
        leading.loads().close();
        leading.inquiries().abdicate();
        leading.replies().abdicate();
    }

    public Stream<String> warnings() {
        if (rejoiner.isQuarantined()) {
            return Stream.of(rejoiner.describe());
        }
        if (isStopped()) {
            return Stream.empty();
        }
        return Stream.of(
                        mover.warnings(),
                        resharder.warnings(),
                        mail.warnings(),
                        indexes.warnings(),
                        leading.loans().warnings(),
                        Stream.ofNullable(leading.quota().recentRefusal())
                                .map(reason -> "it has refused updates, since " + reason),
                        ReturnedRows.warnings(
                                ledger.certified().state(), ledger.certified().stamp()),
                        SweepJob.warnings(ledger.certified().state()),
                        leading.repairs().warnings())
                .flatMap(Function.identity());
    }

    public void gauges(BiConsumer<Gauge, Long> gauge) {
        gauge.accept(Gauge.JOBS, (long) jobCount());
        gauge.accept(Gauge.UNLOGGED_BLOCKS, (long) pipeline.size());
        gauge.accept(Gauge.HELD_REPLIES, (long) leading.replies().heldCount());
        gauge.accept(Gauge.MOVING_SHARDS, (long) mover.count());
        gauge.accept(Gauge.APART, rejoiner.isQuarantined() ? 1L : 0L);
        gauge.accept(Gauge.STOPPED, isStopped() ? 1L : 0L);
        gauge.accept(Gauge.REFUSES_FOR_ROOM, leading.quota().recentRefusal() == null ? 0L : 1L);
        gauge.accept(Gauge.FILLING_INDEXES, indexes.count());
        mail.gauges(gauge);
        leading.loans().gauges(gauge);
    }

    private boolean isStopped() {
        return FinalStop.isIn(ledger.certified().state());
    }

    /**
     * Updates that the last block had no room for do not wait out a crowd's interval. Neither do a hot shard's, unless its block would then
     * leave its node's round. That would cost a round of its own, and no page could show it before the other groups' next tick.
     */
    private long intervalMicros() {
        return leftOver || (lastWasLarge && !horizon.sharesRounds())
                ? node.settings().blockIntervalMicros()
                : horizon.blockIntervalMicros();
    }

    private long tick() {
        node.clock().hear(ledger.tip().stamp());
        long now = node.clock().now();
        return now - now % intervalMicros();
    }

    /** How long an update that had just been admitted would wait for its tick. */
    private long microsUntilCut() {
        long tick = tick();
        return tick > Math.max(ledger.tip().stamp(), lastStamp) && !(turnstile.isLent() && tick <= offeredTick)
                ? 0
                : tick + intervalMicros() - node.clock().now();
    }

    private boolean canPropose() {
        return raft.acceptsProposals()
                && pipeline.hasRoom()
                && (pipeline.hashedCount() < MOST_UNLOGGED_WHEN_BUSY || (!lastWasFull && mayRunAhead()))
                && ledger.tip().height() == raft.lastIndex()
                && !ledger.hasPassedCertified()
                && pipeline.tip().height() - ledger.certified().height() < MOST_UNCERTIFIED;
    }

    /** Over slow links, blocks are spaced out. In bursts, an update would wait a whole round trip for room. */
    private boolean mayRunAhead() {
        long since = horizon.isCrowded() ? 0 : ledger.tip().stamp();
        return node.clock().now() - since < SPARSE_MICROS || node.clock().now() - lastStamp >= SPARSE_MICROS;
    }

    private int jobCount() {
        return chores.size() + updates.size() + turnstile.waitingCount() + (hasLoans() ? 1 : 0);
    }

    private boolean hasLoans() {
        return leading.loans().isBusy() && rejoiner.mayGiveBack();
    }

    private void add(Job job) {
        news = true;
        if (job instanceof CallJob call) {
            admission.add(call);
        } else {
            (job.runsServiceCode() ? updates : chores).add(job);
        }
    }

    private void ended(Job job) {
        mail.ended(UntilStopped.unwrapped(job));
        sweeping &= !(job instanceof SweepJob);
    }

    private void offer(Tip tip, long tick, boolean sealDue) {
        Catalog catalog = leading.catalogs().of(tip.state());
        Catalog loadable = catalog != null ? catalog : leading.catalogs().withoutUnloadable(tip.state());
        offeredTick = tick;
        leading.quota().renew(ledger.tip());
        news = false;
        BlockBuilder builder = coldChores.attempt(
                () -> new BlockBuilder(
                        leading,
                        tip,
                        pipeline.branch(),
                        leading.seals().stampFor(tick),
                        Objects.requireNonNullElse(loadable, Catalog.EMPTY)),
                job -> catalog != null || (loadable != null && UntilStopped.unwrapped(job) instanceof DeployJob));
        leading.courier()
                .drainPrunable(
                        builder.stamp(),
                        horizon.isCrowded() && chores.size() == 0 && !beginsIdleStep(tick, tip),
                        prunes::put);
        Map<Channel, Long> due = takePrunes(tip.state());
        Consumer<BlockBuilder> ending = pipeline.ending();
        byte[] witnessed = stopping || beginsIdleStep(tick, tip) ? witnessedSeals.newerRow(tip.state()) : null;
        Runnable finish = () -> {
            if (sealDue || builder.isWanted()) {
                prune(builder, due);
                if (witnessed != null) {
                    builder.writes().put(WitnessedSeals.key(), witnessed);
                }
                ending.accept(builder);
            }
        };
        if (horizon.isInLockStep() && builder.stamp() - changedAt < IN_STEP_MICROS) {
            builder.keepInStep();
        }
        if (catalog == null || (updates.size() == 0 && !hasLoans()) || builder.isClosed()) {
            endWithoutUpdates(builder, finish, () -> conclude(builder, due));
            return;
        }
        leading.fences().renew(builder.run().state(), builder.stamp());
        leading.rerouting().renew(builder.run().state(), builder.run().moment());
        leading.claimants().forEach(trial -> trial.carryClaim(builder));
        leading.claimants().clear();
        runOnWorker(
                builder,
                () -> {
                    BlockLoans.around(leading, builder, () -> updates.attempt(builder));
                    finish.run();
                },
                () -> conclude(builder, due));
    }

    /** Any block may need pages to end, since it forgets old receipts and enters the tree. */
    private void endWithoutUpdates(BlockBuilder builder, Runnable ending, Runnable ended) {
        Runnable then = () -> {
            ended.run();
            pipeline.advance();
        };
        if (builder.keepsInStep() || ledger.newestState().hasPagesOnDisk()) {
            runOnWorker(builder, ending, then);
            return;
        }
        // It waits only if the very first eviction comes at this moment.
        var _ = DiskWaits.allowed(() -> {
            ending.run();
            return builder;
        });
        then.run();
    }

    /** {@code work} must be able to go on from wherever it stalls. The call to blame is then refused. */
    private void runOnWorker(BlockBuilder builder, Runnable work, Runnable then) {
        turnstile.lend();
        boolean behind = leftOver;
        worker.submit(new ServiceJobs.Job<BlockBuilder>() {
            @Override
            public BlockBuilder run(Guard guard) {
                builder.runUnder(guard, behind);
                work.run();
                return builder;
            }

            @Override
            public void done(BlockBuilder ran) {
                if (!abdicated) {
                    then.run();
                    turnstile.takeBack();
                }
            }

            @Override
            public void stalled() {
                if (!abdicated) {
                    worker.submit(this);
                }
            }
        });
    }

    /** As many as one block has room for. */
    private Map<Channel, Long> takePrunes(Rows state) {
        Map<Channel, Long> taken = new LinkedHashMap<>();
        long messages = 0;
        for (var each = prunes.entrySet().iterator(); each.hasNext() && messages < MOST_PRUNED; each.remove()) {
            Map.Entry<Channel, Long> prune = each.next();
            taken.put(prune.getKey(), prune.getValue());
            messages += prune.getKey().mostKeptUpTo(state, prune.getValue());
        }
        return taken;
    }

    private static void prune(BlockBuilder builder, Map<Channel, Long> prunes) {
        prunes.forEach((channel, upTo) -> {
            if (channel.mayPrune(builder.run().state(), upTo)) {
                builder.add(new Item.Prune(channel, upTo));
            }
        });
    }

    private void conclude(BlockBuilder builder, Map<Channel, Long> pruned) {
        chores.settle(builder);

        leftOver = updates.hasUnattempted();
        lastWasFull = !builder.isClosed() && builder.isFull();
        lastWasLarge = builder.run().checks().length >= LARGE_BLOCK_UPDATES;
        admission.review(lastWasFull, updates.settle(builder));
        Runnable pruneLater = () -> pruned.forEach((channel, upTo) -> prunes.merge(channel, upTo, Math::max));
        if (!builder.makesBlock()) {
            pruneLater.run();
        } else {
            lastStamp = builder.stamp();
            node.counters().add(Counter.CROWDED_BLOCKS, horizon.isCrowded() ? 1 : 0);
            builder.whenDiscarded(pruneLater);
        }
        // A try may yet begin at the last block of the log, if those behind it are discarded.
        var frames = new LongSummaryStatistics();
        var heldBytes = new LongSummaryStatistics();
        frames.accept(ledger.tip().stamp());
        Consumer<Job> count = job -> {
            heldBytes.accept(job.heldBytes());
            frames.accept(job.frame());
        };
        updates.jobs().forEach(count);
        admission.forEachWaiting(count);
        leading.backlog().recount(heldBytes.getSum());
        leading.recentWrites().forgetUpTo(frames.getMin());
        builder.ran();
        pipeline.add(builder, horizon.isCrowded());
    }
}
