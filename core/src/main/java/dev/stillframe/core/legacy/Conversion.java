package dev.stillframe.core.legacy;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Commands;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Tip;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a group's state from an earlier cluster version to this one. A leader does so before it takes any other work, in blocks that
 * go through the log as all others do. The last of them enters the new version, so a header says whether its state is converted.
 *
 * <p>No step changes a row of a service, so a read has the same answer before, during and after. No service code runs, so no follower
 * has to reproduce a block. Each is stamped just after the last, and seals no new frame.
 */
public final class Conversion {
    private static final Logger LOG = LoggerFactory.getLogger(Conversion.class);

    /** The run by which a block names its messages. No step sends any. */
    private static final long NO_MESSAGES = 0;

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private final ObjLongConsumer<BlockRun.Finished> logged;
    private final List<Step> steps;

    /** The term in which this replica last began to convert, and when. */
    private long begunTerm;

    private long begunAt;

    /** {@code logged} hears of each block that is in the log, with its bytes there, and must add it to the ledger. */
    public Conversion(Node node, Ledger ledger, Raft raft, ObjLongConsumer<BlockRun.Finished> logged) {
        this.node = node;
        this.ledger = ledger;
        this.raft = raft;
        this.logged = logged;
        this.steps = List.of(
                new OldElection(node, ledger), new OldRetirement(node), new OldReceipts(node.group()), new OldIds());
    }

    /** Whether a height's state may have rows in an earlier version's form. A new group's has none. */
    public static boolean isDue(AppliedBlock block) {
        return block.header().regime().version() < Version.OLDEST
                && !Arrays.equals(block.header().root(), Snapshot.EMPTY.rootHash());
    }

    /** For a leader whose certified height {@link #isDue}: adds the next block, if all before it are certified. */
    public void turn() {
        AppliedBlock tip = ledger.certified();
        if (tip.height() != raft.lastIndex() || !raft.acceptsProposals()) {
            return;
        }
        // The group takes no work yet, and a block reads about a mebibyte.
        var _ = DiskWaits.allowed(() -> {
            addBlockAfter(tip);
            return tip;
        });
    }

    private void addBlockAfter(AppliedBlock tip) {
        // Nobody reproduces the block, so a damaged state must be rebuilt first, if there are peers to give another.
        if (!tip.isSound() && !node.settings().isSoleVoter()) {
            return;
        }
        if (begunTerm != raft.term()) {
            begunTerm = raft.term();
            begunAt = node.now();
            LOG.info("converts its group's state to cluster version {}, and takes no work meanwhile", Version.OLDEST);
        }
        var opening = new Commands(
                Header.FORMAT,
                tip.stamp() + 1,
                tip.header().tally().wallMicros(),
                node.limits().micros(Limit.IDEMPOTENCY_MS),
                NO_MESSAGES,
                List.of());
        var run = new BlockRun(node.settings(), Tip.of(tip), raft.term(), opening, Catalog.EMPTY);
        if (advance(run)) {
            run.apply(new Item.Enter(new Regime(Version.OLDEST, run.regime().epoch())));
            LOG.info("has converted the state in {} ms", (node.now() - begunAt) / 1000);
        }
        run.commands().items().forEach(Conversion::requireUnseenByReads);
        BlockRun.Finished finished = run.finish(tip);
        byte[] payload = finished.block().toPayload();
        raft.propose(payload);
        logged.accept(finished, payload.length);
    }

    private boolean advance(BlockRun run) {
        for (Step step : steps) {
            if (!step.advance(run)) {
                return false;
            }
        }
        return true;
    }

    private static void requireUnseenByReads(Item item) {
        if (item instanceof Item.Write write && StateKeys.tableOf(write.key()) != StateKeys.NO_TABLE) {
            throw new IllegalStateException("a step of the conversion has changed a row of a service");
        }
    }
}
