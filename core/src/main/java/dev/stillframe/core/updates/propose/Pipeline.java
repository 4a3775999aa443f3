package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.work.Quarantine;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Tip;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.reproduce.Finding;
import dev.stillframe.core.updates.reproduce.Panel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks that a leader has cut, on their way into the log. Each was run on the state that the one before left, and
 * enters the log once another replica has reproduced it. If one cannot, it and all behind it are discarded, and their jobs
 * are done again.
 *
 * <p>A large block is hashed on a worker of its own, while the next one runs. Blocks are hashed one at a time and in order, and no open block
 * begins behind more than one that is unhashed.
 */
final class Pipeline {
    private static final Logger LOG = LoggerFactory.getLogger(Pipeline.class);
    private static final long MOST_BYTES = 8 << 20;

    private final LeaderContext leading;
    private final Node node;
    private final Raft raft;
    private final Panel panel;
    private final Proposer.Events events;
    private final ArrayDeque<BlockBuilder> builders = new ArrayDeque<>();

    /** The oldest open block has been reproduced, and waits for the log. */
    private boolean reproduced;

    /** No open block can enter the log any more. They are discarded as soon as the jobs are not in use. */
    private boolean spoilt;

    /** Those of the open blocks that wait to be hashed. The first is being. */
    private final ArrayDeque<BlockBuilder> unhashed = new ArrayDeque<>();

    /** The block that the first of those follows. */
    private @Nullable AppliedBlock beforeUnhashed;

    private long bytes;
    private Object branch = new Object();

    Pipeline(LeaderContext leading, Raft raft, Proposer.Events events) {
        this.leading = leading;
        this.node = leading.node();
        this.raft = raft;
        this.panel = new Panel(node, raft::after, events::otherRelease, events.objection());
        this.events = events;
    }

    /** Whether it has a {@link #tip}. */
    boolean hasTip() {
        return unhashed.size() <= 1;
    }

    /** What the next open block follows. */
    Tip tip() {
        if (!hasTip()) {
            throw new IllegalStateException(unhashed.size() + " blocks are unhashed, and no cut can see them all");
        }
        return unhashed.isEmpty()
                ? Tip.of(lastHashed())
                : unhashed.element().run().tip(Objects.requireNonNull(beforeUnhashed));
    }

    /** Gives the step that ends the next open block, on whichever thread runs that. It hashes a small block at once, to spare two hand-offs. */
    Consumer<BlockBuilder> ending() {
        AppliedBlock before = unhashed.isEmpty() ? lastHashed() : null;
        return builder -> {
            builder.end();
            if (before != null && !builder.run().isWorthHashingApart(node.host().leastUpdatesHashedApart())) {
                builder.hashed(builder.hash(before));
            }
        };
    }

    private AppliedBlock lastHashed() {
        for (BlockBuilder builder : builders.reversed()) {
            if (builder.product() != null) {
                return builder.product().finished().applied();
            }
        }
        AppliedBlock logged = leading.ledger().tip();
        var _ = logged.state();
        return logged;
    }

    /** Changes whenever open blocks are discarded. */
    Object branch() {
        return branch;
    }

    int reproducers() {
        return panel.reproducers();
    }

    int size() {
        return builders.size();
    }

    int hashedCount() {
        return builders.size() - unhashed.size();
    }

    boolean awaitsFinding() {
        BlockBuilder.Product first =
                builders.isEmpty() ? null : builders.element().product();
        return !spoilt && !reproduced && first != null && first.proposal() != null;
    }

    boolean hasRoom() {
        return !spoilt && builders.size() < Panel.MOST_UNDECIDED && bytes < MOST_BYTES;
    }

    /** Takes an open block that has run. One that made no block still has replies, which rest on the state before it. */
    void add(BlockBuilder builder, boolean crowded) {
        builders.add(builder);
        bytes += builder.heldBytes();
        if (builder.makesBlock() && builder.product() == null) {
            unhashed.add(builder);
            if (unhashed.size() == 1) {
                hash(builder, crowded);
            }
        } else {
            ask(builder, crowded);
        }
    }

    private void hash(BlockBuilder builder, boolean crowded) {
        AppliedBlock before = lastHashed();
        beforeUnhashed = before;
        // As in log(), consensus may have added an entry of its own.
        spoilt |= !builder.run().follows(before);
        if (spoilt) {
            return;
        }
        Object ownBranch = branch;
        node.host().hashWorker().submit(() -> builder.hash(before), product -> {
            if (ownBranch.equals(branch)) {
                unhashed.remove();
                beforeUnhashed = null;
                bytes -= builder.heldBytes();
                builder.hashed(product);
                bytes += builder.heldBytes();
                node.timers().refresh();
                ask(builder, crowded);
                if (!unhashed.isEmpty()) {
                    hash(unhashed.element(), crowded);
                }
            }
        });
    }

    /** Ends the term, after which no block is hashed or proposed. */
    void abandon() {
        spoilt = true;
    }

    private void ask(BlockBuilder builder, boolean crowded) {
        BlockBuilder.Product product = builder.product();
        if (product != null && product.proposal() != null && !spoilt) {
            panel.ask(product.proposal(), crowded);
        }
    }

    void receive(int replica, Finding finding) {
        panel.receive(replica, finding);
    }

    /** Logs the open blocks that are ready, and counts what the rest hold. Call it before each open block. */
    void advance() {
        while (!spoilt && !builders.isEmpty() && log(builders.element())) {
            bytes -= builders.element().heldBytes();
            builders.remove().logged();
        }
        panel.askAboutSkipped();
        leading.node()
                .memory()
                .holds(Memory.Holder.OUTGOING, bytes + leading.replies().heldBytes());
    }

    /** The open blocks that must be done again, newest first. Call it only while no open block is running. */
    List<BlockBuilder> takeSpoilt() {
        if (!spoilt) {
            return List.of();
        }
        List<BlockBuilder> taken = List.copyOf(builders.reversed());
        builders.clear();
        unhashed.clear();
        beforeUnhashed = null;
        panel.clear();
        branch = new Object();
        bytes = 0;
        spoilt = false;
        reproduced = false;
        node.counters().add(Counter.BLOCKS_DISCARDED, taken.size());
        return taken;
    }

    private boolean log(BlockBuilder builder) {
        BlockBuilder.Product product = builder.product();
        if (product == null) {
            return !builder.makesBlock();
        }
        Header header = product.finished().applied().header();
        // Consensus adds an entry of its own when a replica joins.
        spoilt = raft.lastIndex() != header.height() - 1
                || !Arrays.equals(header.previous(), leading.ledger().tip().digest());
        if (spoilt || (product.proposal() != null && !isReproduced(builder)) || !raft.acceptsProposals()) {
            return false;
        }
        reproduced = false;

        raft.propose(product.payload());
        leading.replies().expire(builder.run().expiredUpTo());
        events.logged(product.finished(), product.payload().length);
        return true;
    }

    private boolean isReproduced(BlockBuilder builder) {
        switch (reproduced ? null : panel.decide()) {
            case null -> {}
            case Panel.Reproduced _ -> reproduced = true;
            case Panel.Outvoted _ -> {
                spoilt = true;
                events.outvoted();
            }
            case Panel.Unsettled unsettled -> {
                spoilt = true;
                blame(builder, unsettled);
            }
        }
        return reproduced;
    }

    /** A block with no update to refuse needs a follower of its leader's release, which only the majority's is sure to have. */
    private void giveWayToOtherRelease() {
        int others = events.otherRelease();
        if (Integer.bitCount(others) >= node.topology().majority()) {
            raft.decline();
            var _ = raft.shedLead(replica -> (others & 1 << replica) != 0);
        }
    }

    private void blame(BlockBuilder builder, Panel.Unsettled unsettled) {
        List<Item.Update> updates = builder.run().commands().updates();
        int culprit = unsettled.update();
        if (culprit >= updates.size()) {
            LOG.warn(
                    "no replica has reproduced the state after height {}",
                    builder.run().height());
            giveWayToOtherRelease();
            if (unsettled.cause() != Panel.Cause.RELEASES_DIFFER) {
                return;
            }
            culprit = Objects.requireNonNull(
                            Objects.requireNonNull(builder.product()).proposal())
                    .firstThatRan();
        }
        Subject subject = updates.get(culprit).subject();
        long fingerprint = subject.fingerprint(builder.run().catalog());
        LOG.warn("no replica has reproduced what {} did, so it is refused", subject.path());
        Quarantine quarantine = leading.quarantine();
        switch (unsettled.cause()) {
            case STALLED -> quarantine.stalled(fingerprint);
            case ALL_DIFFER ->
                quarantine.disputed(
                        fingerprint, Code.SERVICE_ERROR, "came out differently on each replica that ran it");
            case NO_THIRD_REPLICA ->
                quarantine.disputed(
                        fingerprint,
                        Code.UNAVAILABLE,
                        "came out differently on two replicas, and no third could say which is right");
            case RELEASES_DIFFER ->
                quarantine.disputed(
                        fingerprint,
                        Code.UNAVAILABLE,
                        "came out differently on two releases of Stillframe, which its group's replicas run side by side");
        }
    }
}
