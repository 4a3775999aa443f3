package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.group.checkpoint.PinnedState;
import dev.stillframe.core.group.checkpoint.Transfer;
import dev.stillframe.core.group.consensus.Laggard;
import dev.stillframe.core.group.consensus.LogPosition;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.legacy.CommandLog;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Block;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.History;
import dev.stillframe.core.updates.block.ReceiptIndex;
import dev.stillframe.core.updates.block.Recorded;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the ledger up with the log: appends entries as they appear, takes checkpoints, and rebuilds from a peer's. */
final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** The most of one turn that goes to taking blocks from the log. */
    private static final long TURN_MICROS = 15_000;

    /** A state that takes more of the heap than this leaves no room for a peer's beside it. */
    private static final int KEPT_STATE_PERCENT = 30;

    /** A checkpoint of a height further back than this frees little of what has been changed. */
    private static final long RECENT_HEIGHTS = 8;

    private static final long DEPOSED_MICROS = 1_000_000;

    /** A new leader that has a majority without its laggard has committed well within this time. */
    private static final long UNCOMMITTED_MICROS = 2_000_000;

    /** A group that has a replica with a state has elected it by then. */
    private static final long LEADERLESS_MICROS = 3_000_000;

    private enum Inspection {
        NONE,
        DUE,
        RUNNING
    }

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final CommandLog commandLog;
    private final History history;
    private final Checkpoints checkpoints;
    private final Transfer transfer;
    private final Raft raft;
    private final DiskRoom room;
    private final LateApplier late;
    private final Upkeep upkeep;
    private final CheckpointSchedule schedule;
    private final DiskWatch disk;
    private final Runnable rebuilt;
    private byte @Nullable [] deployment;
    private long deploymentHeight = -1;
    private boolean replayPutOff;
    private long loggedBytes;
    private long repairs;

    private @Nullable PinnedState saving;
    private Runnable beforeCheckpoint = () -> {};
    private PageUpkeep pages;
    private Inspection inspection = Inspection.NONE;

    /** The least height of a state from which the log of {@link #neededTerm}'s leader goes on. Another's may reach further back. */
    private long neededHeight;

    private long neededTerm;

    /** A state that takes the place of one that was let go must have at least this height. */
    private long leastHeight;

    private boolean installing;
    private boolean diverged;
    private boolean repairing;
    private boolean emptied;

    /** The log has lost entries that every state in memory rested on, so the disk's must be read again. */
    private boolean reloadDue;

    private int lastLeader = -1;
    private int deposed = -1;
    private long deposedUntil;
    private long knewLeaderAt;

    Applier(
            Node node,
            Ledger ledger,
            Catalogs catalogs,
            Checkpoints checkpoints,
            Raft raft,
            ServiceJobs jobs,
            DiskRoom room,
            Runnable rebuilt) {
        this.room = room;
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.commandLog = new CommandLog(node, ledger, catalogs);
        this.history = new History(node.settings(), this::codeOf, ledger.tip().height());
        this.checkpoints = checkpoints;
        this.raft = raft;
        this.upkeep = new Upkeep(node, ledger, jobs);
        this.pages = new PageUpkeep(node, ledger, checkpoints, this::repair);
        this.schedule = new CheckpointSchedule(node, ledger, checkpoints);
        this.late = new LateApplier(node, ledger, jobs);
        this.disk = new DiskWatch(node);
        this.rebuilt = rebuilt;
        this.transfer = new Transfer(node.settings(), node.host(), checkpoints, new Transfer.Events() {
            @Override
            public void send(int replica, Encoder message) {
                node.outbox()
                        .send(
                                replica < Topology.MOST_REPLICAS
                                        ? node.sibling(replica)
                                        : replica - Topology.MOST_REPLICAS,
                                Tag.TRANSFER,
                                message);
            }

            @Override
            public @Nullable PinnedState offer(long atLeastHeight) {
                return stateForPeer(atLeastHeight);
            }

            @Override
            public void received(Checkpoint checkpoint) {
                install(checkpoint);
            }
        });
        if (checkpoints.wasFoundDamaged()) {
            repair();
            leastHeight = lowestAhead();
            empty();
        }
    }

    /** The height that a checkpoint holds, or height 0 if there is none. */
    static AppliedBlock blockOf(@Nullable Checkpoint checkpoint, Checkpoints checkpoints) {
        if (checkpoint == null) {
            return AppliedBlock.base(
                    Header.origin(Snapshot.EMPTY), checkpoints.cache().emptyState());
        }
        return AppliedBlock.of(checkpoint);
    }

    static LogPosition positionOf(AppliedBlock block) {
        return new LogPosition(block.height(), block.header().term());
    }

    ReceiptIndex receipts() {
        return upkeep.index();
    }

    void beforeEachCheckpoint(Runnable listener) {
        beforeCheckpoint = listener;
    }

    History history() {
        return history;
    }

    Transfer transfer() {
        return transfer;
    }

    /** A spare is no replica, so it goes by a number beyond theirs. */
    void receiveTransfer(int from, Decoder message) {
        transfer.receive(
                node.topology().isVoter(from) ? node.topology().replicaOf(from) : Topology.MOST_REPLICAS + from,
                message);
    }

    boolean isDiskHung() {
        return disk.isHung();
    }

    boolean hasDiverged() {
        return diverged;
    }

    /** Whether that is for a damaged page. */
    boolean isRepairing() {
        return repairing;
    }

    /** Whether the ledger holds a certified state that may be served. */
    boolean mayServe() {
        return hasState() && ledger.hasCertifiedState();
    }

    /** Whether the ledger holds a state that the log can go on from. */
    boolean hasState() {
        return !diverged && !emptied;
    }

    /** Whether the state is being replaced, during which this replica must not lead. */
    boolean isRebuilding() {
        return !hasState() || installing || transfer.isDownloading();
    }

    void truncateFrom(long height) {
        if (!ledger.truncateFrom(height)) {
            empty();
            reloadDue = true;
        }
        deploymentHeight = -1;
    }

    void needCheckpoint(long height) {
        neededHeight = raft.term() == neededTerm ? Math.max(neededHeight, height) : height;
        neededTerm = raft.term();
    }

    /** Stops trusting this replica's state, and gets another from its peers. The log, term and vote stay. */
    void diverge() {
        if (!diverged) {
            distrust();
            node.counters().increment(Counter.REBUILDS);
            LOG.error(
                    "this replica's digest differs from its group's after height {}: it stops serving, and rebuilds",
                    ledger.certified().height());
        }
    }

    /** The same, for a state of which a page is damaged on the disk. */
    private void repair() {
        if (!diverged) {
            distrust();
            repairing = true;
            repairs++;
            LOG.error(
                    "a page of this replica's state is damaged: it serves nothing until it has copied that from a peer");
        }
    }

    private void distrust() {
        diverged = true;
        inspection = Inspection.DUE;
    }

    void addGauges(Map<Gauge, Long> gauges) {
        gauges.put(Gauge.PAGE_CACHE_BYTES, stateHeapBytes());
        gauges.put(Gauge.PAGE_FILE_BYTES, checkpoints.pages().diskBytes());
        gauges.put(Gauge.LIVE_PAGE_BYTES, checkpoints.pages().liveBytes());
        gauges.put(Gauge.PAGE_LOADS, checkpoints.cache().loads());
        gauges.put(Gauge.PAGE_MISSES, checkpoints.cache().misses());
        gauges.put(Gauge.PAGE_REPAIRS, repairs);
    }

    private long stateHeapBytes() {
        Snapshot newest = ledger.newestState();
        return newest.hasPagesOnDisk() ? checkpoints.cache().heapBytes() : newest.bytes();
    }

    /** Appends the log's new entries to the ledger, as many as fit in a turn. */
    void catchUp() {
        if (!raft.joined()) {
            // The last blocks of a replay are applied after the last append, and no certificate may come for long.
            ledger.dropExcess();
        }
        // A leader that has begun to propose sends messages from that state, and waits for certificates instead.
        if (!raft.isLeader() || ledger.certified().header().term() != raft.term()) {
            ledger.releaseCertified();
        }

        long untilMicros = node.now() + TURN_MICROS;
        for (int taken = 0;
                !isRebuilding()
                        && !replayPutOff
                        && !late.isFull(isReplaying())
                        && blockToCleanAt() == null
                        && !checkpoints.cache().isSaveFarBehind()
                        && ledger.tip().height() < raft.lastIndex()
                        && ledger.tip().height() + 1 >= raft.firstIndex();
                taken++) {
            if (taken > 0 && node.host().monotonicMicros() >= untilMicros) {
                node.timers().wakeIn(0);
                return;
            }
            if (!take(ledger.tip().height() + 1)) {
                return;
            }
        }
    }

    /** Adds a block that this replica has run. */
    void append(BlockRun.Finished finished, long payloadBytes) {
        append(finished.block(), finished.applied(), payloadBytes);
        // A leader may cut its next block in this same turn.
        countMemory();
    }

    /** Returns false if the entry must wait. */
    private boolean take(long height) {
        AppliedBlock tip = ledger.tip();
        byte[] payload = raft.payload(height);
        if (Block.isOfFormatOne(payload, tip.header())) {
            BlockRun.Finished replayed = commandLog.run(payload, raft.termAt(height));
            if (replayed != null) {
                append(replayed, payload.length);
            }
            return replayed != null;
        }
        Block block = payload.length == 0 ? Block.emptyAfter(tip, raft.termAt(height)) : Block.parse(payload);
        if (!Arrays.equals(block.header().previous(), tip.digest())) {
            // Entries of format 1 have come out differently here than they did on that block's leader.
            diverge();
            return false;
        }
        append(block, block.after(tip), payload.length);
        return true;
    }

    private void append(Block block, AppliedBlock applied, long payloadBytes) {
        if (deploymentHeight != ledger.tip().height()) {
            noteDeployment(ledger.tip());
        }
        var recorded = new Recorded(applied.height(), applied.stamp(), applied.digest(), block.updates(), deployment);
        ledger.append(applied);
        history.add(recorded);
        deploymentHeight = applied.height();
        if (block.header().format() == 1 || Deployment.mayChangeIn(block.changes())) {
            noteDeployment(applied);
            // Loading starts now, so that the code is ready when a group activates it.
            recorded.installs().forEach(catalogs::placement);
        }
        loggedBytes += 100 + HeapBytes.of(payloadBytes);
    }

    /** Whether the catalogs have every deployment up to a frame, and none that is not certified. A block that waits for pages is not yet in their state. */
    boolean knowsCodeAt(long frame) {
        AppliedBlock certified = ledger.certifiedWithState();
        if (certified == null
                || !Arrays.equals(
                        certified.state().get(Deployment.key()),
                        ledger.newestState().get(Deployment.key()))) {
            return false;
        }
        if (deploymentHeight != ledger.tip().height()) {
            return ledger.hasSealed(frame) && ledger.unappliedHeights() == 0;
        }
        return ledger.hasSealed(frame)
                && Arrays.equals(deployment, ledger.newestState().get(Deployment.key()));
    }

    /** Starts to load the code too, since nothing else would until a call came. */
    private void noteDeployment(AppliedBlock block) {
        deployment = block.state().get(Deployment.key());
        catalogs.of(deployment);
    }

    /** The code that ran some blocks of the history. If its jars are gone, their values cannot be shown. */
    private @Nullable Catalog codeOf(byte @Nullable [] row) {
        Catalog catalog = catalogs.ifLoaded(row);
        if (catalog != null) {
            return catalog;
        }
        boolean loadable =
                catalogs.problemsOf(Deployment.of(row).releases()).findAny().isEmpty()
                        && Deployment.of(row).releases().stream()
                                .allMatch(release -> Jars.find(ledger.newestState(), release) != null);
        return loadable ? catalogs.of(row) : Catalog.EMPTY;
    }

    void turn() {
        disk.turn(raft);
        raft.noteHungDisk(disk.isHung());
        late.turn(isReplaying(), raft.leader() < 0 || raft.leader() != lastLeader);
        upkeep.turn();
        if (!installing) {
            pages.turn(hasState());
        }
        if (raft.leader() >= 0 && raft.leader() != lastLeader) {
            deposed = lastLeader;
            deposedUntil = node.now() + DEPOSED_MICROS;
            lastLeader = raft.leader();
        }
        if (neededHeight > 0 && raft.leader() >= 0 && raft.term() != neededTerm && !transfer.isDownloading()) {
            // The state may have gone with the last leader. This one will say if its own log is not enough.
            neededHeight = 0;
            reloadDue |= emptied && !diverged;
        }
        settleForCheckpoint();
        keepStateForPeers();
        boundLog();
        if (reloadDue) {
            reload();
        } else if (!installing && (diverged || neededHeight > ledger.certified().height())) {
            fetch();
        } else if (transfer.isFetching()) {
            transfer.cancel();
        } else if (!installing) {
            saveIfDue();
        }
        countMemory();
        node.timers().wakeIn(transfer.turn());
    }

    /**
     * A leader may be unable to commit until its followers have copied its certified state, of which a long replay lets go.
     * It then reads its checkpoint again, and replays only once its group commits.
     */
    private void keepStateForPeers() {
        Laggard laggard = raft.laggard();
        long committed = raft.commitIndex();
        if (committed + 1 >= raft.firstIndex() && raft.termAt(committed) == raft.term()) {
            replayPutOff = false;
        } else if (laggard != null && node.now() - laggard.sinceMicros() >= UNCOMMITTED_MICROS) {
            replayPutOff = true;
            if (hasState() && !ledger.hasCertifiedState()) {
                empty();
                reloadDue = true;
            }
        }
    }

    /** The log is in memory, and nothing shortens it while the state is being repaired, or its pages hold it back. Either may last for minutes. */
    private void boundLog() {
        Settings settings = node.settings();
        boolean full = raft.logBytes() > settings.checkpointDistanceBytes() + settings.repairBytes();
        // A leader holds updates back for a copy until the replica falls silent, and one to a hung disk never ends.
        raft.ignoreEntries(
                disk.isHung() ? full || neededHeight > raft.lastIndex() : full && (diverged || isHeldBackByPages()));
    }

    private boolean isHeldBackByPages() {
        long height = ledger.tip().height();
        return !isRebuilding()
                && !replayPutOff
                && ledger.newestState().hasPagesOnDisk()
                && height < raft.commitIndex()
                && height + 1 >= raft.firstIndex();
    }

    /** Until a checkpoint is saved, it keeps what has been overwritten since, and the log cannot drop what it covers. */
    private void countMemory() {
        long stateBytes = stateHeapBytes();
        node.memory()
                .keysTake(
                        ledger.tip().header().tally().keyBytes(),
                        ledger.newestState().estimateBytes());
        node.memory().stateTakes(stateBytes + receipts().bytes());
        node.memory().recentTakes(ledger.retainedBytes() + Math.max(loggedBytes, raft.logBytes()) + history.bytes());
        node.memory().holds(Memory.Holder.CHECKPOINT, saving == null ? 0 : loggedBytes + saving.bytes());
        Laggard laggard = raft.laggard();
        node.memory().holds(Memory.Holder.REPAIR, transfer.pinnedBytes() + (laggard == null ? 0 : laggard.logBytes()));
    }

    /** A leader is busy. But one that was just replaced may never answer, while its heir waits for this replica. */
    private int peerToAskLast() {
        return deposed >= 0 && node.now() < deposedUntil ? deposed : raft.leader();
    }

    /**
     * Lets go of a large state that the log cannot bring up to date, once a peer's is on its way. The disk keeps it. If the disk may
     * not hold both, the copy begins again once the old state's files have been cleaned.
     */
    private void makeRoom() {
        if (!transfer.isDownloading() || !(diverged || neededHeight > raft.lastIndex())) {
            return;
        }
        boolean cramped = room.isHalfFull() && !checkpoints.isSaving() && checkpoints.isWorthCompacting();
        if (cramped || ledger.newestState().bytes() > node.settings().heapBytes() / 100 * KEPT_STATE_PERCENT) {
            leastHeight = Math.max(leastHeight, lowestAhead());
            empty();
        }
        if (cramped) {
            LOG.info("cleaning the page files, so that a peer's state fits beside them");
            transfer.cancel();
            checkpoints.compact();
        }
    }

    private void empty() {
        emptied = true;
        ledger.reset(blockOf(null, checkpoints));
        checkpoints.cache().follow(ledger.newestState());
        deploymentHeight = -1;
    }

    /** A peer's state that is being saved does as well, and so does one that must be fetched because the disk's is damaged. */
    private void reload() {
        if (installing || checkpoints.isSaving()) {
            return;
        }
        transfer.cancel();
        installing = true;
        checkpoints.reload(saved -> {
            AppliedBlock block = blockOf(saved.orElse(null), checkpoints);
            if (block.height() + 1 >= raft.firstIndex()) {
                startFrom(block);
            } else {
                installing = false;
                reloadDue = false;
                needCheckpoint(raft.firstIndex() - 1);
            }
        });
    }

    private boolean isReplaying() {
        return ledger.tip().height() + RECENT_HEIGHTS < raft.lastIndex();
    }

    /**
     * Only a checkpoint frees page files, and a long replay reaches no certified height. So once most of the files are dead, the replay
     * waits for checkpoints of the height that it has reached. That is final once it is committed, if it has the root that its log entry names.
     */
    private @Nullable AppliedBlock blockToCleanAt() {
        long height = ledger.tip().height() - ledger.unappliedHeights();
        long certified = ledger.certified().height();
        if (height <= certified + RECENT_HEIGHTS
                || height < checkpoints.savedHeight()
                || neededHeight > certified
                || !hasState()
                || !ledger.newestState().hasPagesOnDisk()
                || !checkpoints.pages().areMostlyDead()) {
            return null;
        }
        AppliedBlock block = ledger.atHeight(height);
        return block != null && block.header().format() > 1 && block.isSound() ? block : null;
    }

    private void saveIfDue() {
        AppliedBlock replayed = checkpoints.isSaving() ? null : blockToCleanAt();
        if (replayed != null && replayed.height() <= raft.commitIndex()) {
            // The log stays, since the ledger may yet go back to its certified height.
            checkpoints.save(replayed.checkpoint(), node.settings().isSoleVoter(), () -> {});
        }
        if (checkpoints.isSaving() || !(schedule.isDue(loggedBytes) || commandLog.wantsCheckpoint())) {
            return;
        }
        AppliedBlock block = soundBlock();
        boolean usable = block != null && block.height() >= Math.max(raft.firstIndex(), checkpoints.savedHeight());
        long appliedHeight = ledger.tip().height() - ledger.unappliedHeights();
        if (checkpoints.cache().wantsSave()
                && (block == null || !usable || block.height() + RECENT_HEIGHTS < appliedHeight)) {
            // A replay runs far ahead of certification, and would fill the heap with changed pages.
            checkpoints.spill(ledger.newestState(), appliedHeight);
        } else if (block != null && usable) {
            beforeCheckpoint.run();
            loggedBytes = 0;
            saving = ledger.pin(block);
            commandLog.saving(block.header());
            schedule.began();
            checkpoints.save(block.checkpoint(), node.settings().isSoleVoter(), () -> {
                saving = null;
                schedule.ended();
                raft.compact(block.height());
            });
        }
    }

    /** The newest certified height whose state is at hand, if that may be saved and given to peers. */
    private @Nullable AppliedBlock soundBlock() {
        if (!mayServe()) {
            return null;
        }
        var _ = ledger.certified().state();
        AppliedBlock block = ledger.certified().hasState() ? ledger.certified() : ledger.certifiedWithState();
        return block != null && block.isSound() ? block : null;
    }

    /**
     * A group certifies nothing while a majority lacks a state, so a committed one must do then. And if all are damaged, none leads.
     * The saved state then does, for a peer that has the pages which are lost here.
     */
    private @Nullable PinnedState stateForPeer(long atLeastHeight) {
        if (!hasState()) {
            boolean inspected = repairing && inspection == Inspection.NONE && !installing;
            return inspected && raft.leader() < 0 ? checkpoints.pinRemains() : null;
        }
        AppliedBlock block = soundBlock();
        if (block == null || block.height() < atLeastHeight) {
            block = committedTip();
        }
        return block == null ? null : ledger.pin(block);
    }

    /** The log vouches for its state, unless that came from running the entries of format 1. */
    private @Nullable AppliedBlock committedTip() {
        AppliedBlock tip = ledger.tip();
        if (tip.height() > raft.commitIndex() || tip.header().format() == 1) {
            return null;
        }
        var _ = tip.state();
        return tip.hasState() && tip.isSound() ? tip : null;
    }

    /** A replica that does not trust its state checks its pages first, so that it copies those that are damaged as well. */
    private void fetch() {
        if (inspection == Inspection.DUE && !checkpoints.isSaving()) {
            inspection = Inspection.RUNNING;
            transfer.cancel();
            checkpoints.inspect(() -> inspection = Inspection.NONE);
        } else if (inspection == Inspection.NONE && !checkpoints.isCompacting()) {
            transfer.fetch(lowestUseful(), peerToAskLast());
            makeRoom();
        }
    }

    /** If all replicas are damaged, their checkpoints are all that is left. So it asks for no more than it would at a start. */
    private void settleForCheckpoint() {
        if (raft.leader() >= 0 || !repairing) {
            knewLeaderAt = node.now();
        } else if (node.now() - knewLeaderAt >= LEADERLESS_MICROS
                && transfer.isFetching()
                && !transfer.isDownloading()
                && lowestUseful() > Math.max(0, checkpoints.savedHeight())) {
            empty();
            neededHeight = 0;
            leastHeight = checkpoints.savedHeight();
        }
    }

    private long lowestUseful() {
        return Math.max(neededHeight, Math.max(leastHeight, lowestAhead()));
    }

    private long lowestAhead() {
        return ledger.certified().height() + (diverged ? 0 : 1);
    }

    private void startFrom(AppliedBlock block) {
        ledger.reset(block);
        history.reset(block.height());
        pages = new PageUpkeep(node, ledger, checkpoints, this::repair);
        installing = false;
        emptied = false;
        reloadDue = false;
        leastHeight = 0;
        loggedBytes = 0;
        deploymentHeight = -1;
        rebuilt.run();
    }

    private void install(Checkpoint checkpoint) {
        if (installing || checkpoint.height() < lowestUseful()) {
            return;
        }
        LogPosition position = positionOf(AppliedBlock.of(checkpoint));
        installing = true;

        checkpoints.install(checkpoint, opened -> {
            AppliedBlock block = AppliedBlock.of(opened);
            raft.restore(position);
            startFrom(block);
            diverged = false;
            repairing = false;
            inspection = Inspection.NONE;
            node.counters().increment(Counter.STATE_TRANSFERS);
            LOG.info("took the state of height {} from a peer", block.height());
        });
    }
}
