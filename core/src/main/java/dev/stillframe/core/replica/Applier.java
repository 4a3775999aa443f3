package dev.stillframe.core.replica;

import dev.stillframe.core.block.Block;
import dev.stillframe.core.block.BlockRun;
import dev.stillframe.core.block.History;
import dev.stillframe.core.block.Item;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Catalogs;
import dev.stillframe.core.checkpoint.Checkpoint;
import dev.stillframe.core.checkpoint.Checkpoints;
import dev.stillframe.core.checkpoint.Transfer;
import dev.stillframe.core.cluster.Memory;
import dev.stillframe.core.consensus.LogPosition;
import dev.stillframe.core.consensus.Raft;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Header;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Snapshot;
import dev.stillframe.core.wire.Encoder;
import dev.stillframe.core.wire.HeapBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the ledger up with the log: applies entries as they appear, takes checkpoints, and rebuilds from a peer's. */
final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** The work of one turn, in counted steps, to which each block and each of its bytes add a little. */
    private static final long TURN_STEPS = 4_000_000;

    /** Steps cost many times more before the JIT has run, which is just when a replica replays its log. */
    private static final long TURN_MICROS = 15_000;

    private static final long BLOCK_STEPS = 2_000;

    /** A block that writes this much is taken for part of a bulk load, which a checkpoint should outwait. */
    private static final long BULK_BYTES = 64 << 10;

    private static final long BULK_PAUSE_MICROS = 3_000_000;

    /** An empty replica that has more blocks than this before it takes a peer's state, which costs less than they did. */
    private static final long LONG_REPLAY_BLOCKS = 1_000;

    /** A state that takes more of the heap than this leaves no room for a peer's beside it. */
    private static final int KEPT_STATE_PERCENT = 30;

    private static final long DEPOSED_MICROS = 1_000_000;

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final History history;
    private final Checkpoints checkpoints;
    private final Transfer transfer;
    private final Raft raft;
    private final Runnable rebuilt;
    private long loggedBytes;
    private long writtenBytes;
    private long displacedBytes;
    private long bulkUntil;
    private long neededHeight;
    private boolean installing;
    private boolean diverged;
    private boolean emptied;
    private int lastLeader = -1;
    private int deposed = -1;
    private long deposedUntil;

    Applier(Node node, Ledger ledger, Catalogs catalogs, Checkpoints checkpoints, Raft raft, Runnable rebuilt) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.history = new History(node.settings(), ledger.tip().height());
        this.checkpoints = checkpoints;
        this.raft = raft;
        this.rebuilt = rebuilt;
        this.transfer = new Transfer(node.settings(), node.host(), new Transfer.Events() {
            @Override
            public void send(int replica, Encoder message) {
                node.outbox().send(node.sibling(replica), Tag.TRANSFER, message);
            }

            @Override
            public @Nullable Checkpoint offer() {
                return hasState() ? ledger.certified().checkpoint() : null;
            }

            @Override
            public void received(Checkpoint checkpoint) {
                install(checkpoint);
            }
        });
    }

    /** The height that a checkpoint holds, or height 0 if there is none. */
    static AppliedBlock blockOf(@Nullable Checkpoint checkpoint) {
        if (checkpoint == null) {
            return AppliedBlock.base(Header.origin(Snapshot.EMPTY), Snapshot.EMPTY);
        }
        return AppliedBlock.of(checkpoint);
    }

    static LogPosition positionOf(AppliedBlock block) {
        return new LogPosition(block.height(), block.header().term());
    }

    History history() {
        return history;
    }

    Transfer transfer() {
        return transfer;
    }

    boolean hasDiverged() {
        return diverged;
    }

    /** Whether the ledger holds a state that may be served. */
    boolean hasState() {
        return !diverged && !emptied;
    }

    /** Whether the state is being replaced, during which this replica must not lead. */
    boolean isRebuilding() {
        return !hasState() || installing || transfer.isDownloading();
    }

    void needCheckpoint(long height) {
        neededHeight = Math.max(neededHeight, height);
    }

    /** Stops trusting this replica's state, and gets another from its peers. The log, term and vote stay. */
    void diverge() {
        if (!diverged) {
            diverged = true;
            node.counters().increment(Counter.REBUILDS);
            LOG.error(
                    "this replica's digest differs from its group's after height {}: it stops serving, and rebuilds",
                    ledger.certified().height());
        }
    }

    /** Applies the log's new entries, as many as fit in a turn. */
    void catchUp() {
        if (neededHeight == 0
                && ledger.tip().height() < LONG_REPLAY_BLOCKS / 4
                && raft.commitIndex() > LONG_REPLAY_BLOCKS) {
            // Only once, or each download would end too old. Replay goes on until a peer offers: all may be replaying.
            needCheckpoint(raft.commitIndex());
        }
        long steps = 0;
        long untilMicros = node.now() + TURN_MICROS;
        while (!isRebuilding()
                && ledger.tip().height() < raft.lastIndex()
                && ledger.tip().height() + 1 >= raft.firstIndex()) {
            if (steps >= TURN_STEPS || (steps > 0 && node.host().monotonicMicros() >= untilMicros)) {
                node.timers().wakeIn(0);
                return;
            }
            long height = ledger.tip().height() + 1;
            byte[] payload = raft.payload(height);
            Block block = Block.parse(payload);
            Catalog catalog = block.hasUpdates() ? catalogs.of(ledger.tip().state()) : Catalog.EMPTY;
            if (catalog == null) {
                return;
            }
            BlockRun run = new BlockRun(node.settings(), ledger.tip(), raft.termAt(height), block, catalog);
            block.items().forEach(run::apply);
            append(run.finish(payload));
            steps += run.steps() + BLOCK_STEPS * (1 + block.items().size()) + payload.length;
            for (Item item : block.items()) {
                if (item instanceof Item.Install install) {
                    // Loading starts now, so that the code is ready when a group activates it.
                    catalogs.placement(install.release());
                }
            }
        }
    }

    void append(BlockRun.Finished block) {
        ledger.append(block.applied());
        history.add(block.recorded());
        loggedBytes += 100 + HeapBytes.of(block.loggedBytes());
        writtenBytes += block.writtenBytes();
        displacedBytes += block.applied().copiedBytes();
        if (block.writtenBytes() >= BULK_BYTES) {
            bulkUntil = node.now() + BULK_PAUSE_MICROS;
        }
    }

    void turn() {
        if (raft.leader() >= 0 && raft.leader() != lastLeader) {
            deposed = lastLeader;
            deposedUntil = node.now() + DEPOSED_MICROS;
            lastLeader = raft.leader();
        }
        if (!installing && (diverged || neededHeight > ledger.certified().height())) {
            transfer.fetch(lowestUseful(), peerToAskLast());
            makeRoom();
        } else if (transfer.isFetching()) {
            transfer.cancel();
        } else if (!installing && isCheckpointDue()) {
            AppliedBlock block = ledger.certified();
            loggedBytes = 0;
            writtenBytes = 0;
            displacedBytes = 0;
            checkpoints.save(block.checkpoint(), () -> raft.compact(block.height()));
        }
        countMemory();
        node.timers().wakeIn(transfer.turn());
    }

    /** Until a checkpoint is saved, it keeps what has been overwritten since, and the log cannot drop what it covers. */
    private void countMemory() {
        long stateBytes = ledger.tip().state().bytes();
        node.memory().stateTakes(stateBytes);
        node.memory()
                .holds(
                        Memory.Holder.CHECKPOINT,
                        checkpoints.isSaving() && !installing ? loggedBytes + Math.min(displacedBytes, stateBytes) : 0);
    }

    /** A leader is busy. But one that was just replaced may never answer, while its heir waits for this replica. */
    private int peerToAskLast() {
        return deposed >= 0 && node.now() < deposedUntil ? deposed : raft.leader();
    }

    /** Lets go of a large state that the log cannot bring up to date, once a peer's is on its way. The disk keeps it. */
    private void makeRoom() {
        if (transfer.isDownloading()
                && (diverged || neededHeight > raft.lastIndex())
                && ledger.tip().state().bytes() > node.settings().heapBytes() / 100 * KEPT_STATE_PERCENT) {
            neededHeight = lowestUseful();
            emptied = true;
            ledger.reset(blockOf(null));
        }
    }

    private boolean isCheckpointDue() {
        long threshold = node.settings()
                .checkpointDistanceBytes(ledger.certified().state().bytes());
        return (loggedBytes >= threshold || (writtenBytes >= 2 * threshold && node.now() >= bulkUntil))
                && !checkpoints.isSaving()
                && ledger.certified().height() >= raft.firstIndex();
    }

    private long lowestUseful() {
        return Math.max(neededHeight, ledger.certified().height() + (diverged ? 0 : 1));
    }

    private void install(Checkpoint checkpoint) {
        if (installing || checkpoint.height() < lowestUseful()) {
            return;
        }
        AppliedBlock block = blockOf(checkpoint);
        installing = true;

        checkpoints.save(checkpoint, () -> {
            raft.restore(positionOf(block));
            ledger.reset(block);
            history.reset(block.height());
            installing = false;
            diverged = false;
            emptied = false;
            loggedBytes = 0;
            writtenBytes = 0;
            rebuilt.run();
            node.counters().increment(Counter.STATE_TRANSFERS);
            LOG.info("took the state of height {} from a peer", block.height());
        });
    }
}
