package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Tip;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's side: it runs the proposals that it is sent, one at a time, and tells their leader how they came out. A
 * block that it computed differently, and that reaches the log all the same, was reproduced by another replica. So this one
 * is outvoted, unless the leader runs another release.
 *
 * <p>While a large block is hashed, the next may run ahead on its writes. Such a run counts for nothing, and nobody hears of it, until
 * the block before has proved to be the leader's.
 */
public final class Reproducer {
    private static final Logger LOG = LoggerFactory.getLogger(Reproducer.class);
    private static final int MOST_KEPT = 2 * Panel.MOST_UNDECIDED;

    /** More than a leader leaves undecided, so it waits for none of those that are dropped. */
    private static final long MOST_WAITING_BYTES = 32 << 20;

    /** A proposal that waits, runs, or has ended. */
    private static final class Case {
        final int leader;
        final long height;
        final byte[] digest;

        @Nullable
        Proposal waiting;

        /** What the next block may run ahead on, while this one is being hashed. */
        @Nullable
        Tip hashing;

        /** What follows from a run ahead, once this one has ended. */
        @Nullable
        Runnable sequel;

        Rerun.@Nullable Ended ended;

        Case(int leader, Proposal proposal) {
            this.leader = leader;
            this.height = proposal.height();
            this.digest = proposal.digest();
            this.waiting = proposal;
        }

        Rerun.@Nullable Computed computed() {
            return ended == null ? null : ended.computed();
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final ServiceJobs jobs;
    private final Objection objection;

    /** In order of arrival, and all of the newest term that has been heard of. */
    private final List<Case> cases = new ArrayList<>();

    private long term;
    private boolean running;
    private boolean outvoted;

    public Reproducer(Node node, Ledger ledger, Catalogs catalogs, ServiceJobs jobs) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.jobs = jobs;
        this.objection = new Objection(node);
    }

    public Objection objection() {
        return objection;
    }

    public void receive(int leader, Proposal proposal) {
        if (proposal.term() > term) {
            term = proposal.term();
            cases.clear();
        }
        Case known = find(proposal.digest());
        if (known != null && known.ended != null) {
            node.send(leader, known.ended.finding());
        } else if (known == null && proposal.term() == term) {
            cases.add(new Case(leader, proposal));
            while (cases.size() > MOST_KEPT || (cases.size() > 1 && waitingBytes() > MOST_WAITING_BYTES)) {
                cases.removeFirst();
            }
        }
    }

    private long waitingBytes() {
        long bytes = 0;
        for (Case each : cases) {
            bytes += each.waiting == null ? 0 : each.waiting.commands().length;
        }
        return bytes;
    }

    /** What the states that it has computed hold beside the ledger's. */
    private long computedBytes() {
        long bytes = 0;
        for (Case each : cases) {
            Rerun.Computed computed = each.computed();
            bytes += computed == null ? 0 : computed.heldBytes();
        }
        return bytes;
    }

    private void countMemory() {
        node.memory().holds(Memory.Holder.REPRODUCED, computedBytes());
    }

    public boolean isOutvoted() {
        return outvoted;
    }

    /** Forgets all that it has computed, since the state is being replaced. */
    public void reset() {
        cases.clear();
        outvoted = false;
    }

    /** Each holds a whole state, which must not stay beside a peer's that is being copied. */
    public void dropOutcomes() {
        cases.removeIf(each -> each.ended != null);
        countMemory();
    }

    /** Call it after the ledger has caught up with the log. */
    public void turn() {
        objection.turn();
        cases.removeIf(this::isOver);
        countMemory();
        // What the leader waits for comes before what another replica has settled already.
        for (int i = 0; i < cases.size() && !running; i++) {
            startIfReady(cases.get(i), cases.get(i).height > ledger.tip().height());
        }
        for (int i = 0; i < cases.size() && !running; i++) {
            startIfReady(cases.get(i), true);
        }
    }

    private boolean isOver(Case each) {
        if (each.height > ledger.tip().height()) {
            return false;
        }
        AppliedBlock logged = ledger.atHeight(each.height);
        if (logged == null || !Arrays.equals(logged.digest(), each.digest)) {
            // An entry of an earlier term may yet be replaced by this one.
            return logged == null || logged.header().term() >= term;
        }
        if (each.ended == null) {
            return each.height == ledger.oldest().height();
        }
        Rerun.Computed own = each.computed();
        if (own != null) {
            logged.take(own.outcome());
        }
        if (each.ended.finding().kind() == Finding.Kind.OTHER_RELEASE) {
            node.counters().increment(Counter.DISPUTES);
            LOG.warn(
                    "computed height {} differently from its leader's release, and takes the log's outcome",
                    each.height);
        }
        outvoted |= each.ended.finding().kind() == Finding.Kind.DIFFERENT;
        return true;
    }

    private void startIfReady(Case next, boolean wanted) {
        Proposal proposal = next.waiting;
        if (proposal == null || !wanted || !hasRoomFor(next)) {
            return;
        }
        Case own = find(proposal.previous());
        if (own != null && own.hashing != null) {
            if (own.sequel == null) {
                start(next, proposal, own.hashing, null, (rerun, ended) -> afterRunAhead(next, own, rerun, ended));
            }
            return;
        }
        AppliedBlock previous = blockBefore(proposal);
        if (previous != null && !previous.hasState() && !ledger.newestState().hasPagesOnDisk()) {
            applyUpTo(previous);
        } else if (previous != null) {
            var _ = previous.state();
            start(next, proposal, Tip.of(previous), previous, (rerun, ended) -> conclude(next, previous, rerun, ended));
        }
    }

    /** A follower that gets only samples has up to a second's blocks to apply first, which would hold up every group of its node. */
    private void applyUpTo(AppliedBlock block) {
        AppliedBlock.Application application = block.application();
        running = true;
        jobs.submit(new ApplyJob(node.settings(), block, application, () -> running = false));
    }

    private void afterRunAhead(Case next, Case before, Rerun rerun, Optional<Rerun.Ended> ended) {
        Rerun.Computed computed = before.computed();
        if (before.ended == null) {
            before.sequel = () -> afterRunAhead(next, before, rerun, ended);
        } else if (computed == null) {
            next.waiting = rerun.proposal();
        } else {
            conclude(next, computed.block(), rerun, ended);
        }
    }

    private void conclude(Case ran, AppliedBlock before, Rerun rerun, Optional<Rerun.Ended> ended) {
        if (ended.isPresent()) {
            end(ran, rerun, ended.get());
        } else {
            ran.hashing = rerun.block().tip(before);
            node.host().hashWorker().submit(() -> rerun.hash(before), hashed -> end(ran, rerun, hashed));
        }
    }

    private void end(Case over, Rerun rerun, Rerun.Ended ended) {
        objection.hear(rerun.proposal(), ended.finding());
        Runnable sequel = over.sequel;
        over.sequel = null;
        over.hashing = null;
        over.ended = ended;
        node.counters().increment(Counter.BLOCKS_REPRODUCED);
        node.send(over.leader, ended.finding());
        if (sequel != null) {
            sequel.run();
        }
    }

    /** {@code before} is null for a run ahead. {@code then} hears how the run ended, unless the block has yet to be hashed. */
    private void start(
            Case next,
            Proposal proposal,
            Tip tip,
            @Nullable AppliedBlock before,
            BiConsumer<Rerun, Optional<Rerun.Ended>> then) {
        Catalog catalog = proposal.checks().length == 0 ? Catalog.EMPTY : catalogs.of(tip.state());
        if (catalog == null) {
            return;
        }
        next.waiting = null;
        var rerun = new Rerun(node.settings(), node.host().software(), proposal, tip, catalog);
        running = true;
        jobs.submit(new ServiceJobs.Job<Optional<Rerun.Ended>>() {
            @Override
            public Optional<Rerun.Ended> run(Guard guard) {
                Rerun.Ended early = rerun.run(guard);
                return early != null
                                || before == null
                                || rerun.block().isWorthHashingApart(node.host().leastUpdatesHashedApart())
                        ? Optional.ofNullable(early)
                        : Optional.of(rerun.hash(before));
            }

            @Override
            public void done(Optional<Rerun.Ended> ended) {
                running = false;
                then.accept(rerun, ended);
            }

            @Override
            public void stalled() {
                done(Optional.of(rerun.stalled()));
            }

            /** The leader finished in time, and this machine may be slower or colder. */
            @Override
            public int patience() {
                return 2;
            }
        });
    }

    /**
     * Proposals are small, so a follower whose log lags could run far ahead of it. The block after the log's last always runs, and
     * the log brings every block before the one that the leader waits for, so waiting here holds up nothing for good.
     */
    private boolean hasRoomFor(Case next) {
        return next.height <= ledger.tip().height() + 1
                || computedBytes() < node.settings().heapShareBytes(Limit.SNAPSHOT_HEAP_PERCENT) / 4;
    }

    private @Nullable AppliedBlock blockBefore(Proposal proposal) {
        Case own = find(proposal.previous());
        Rerun.Computed computed = own == null ? null : own.computed();
        if (computed != null) {
            return computed.block();
        }
        AppliedBlock logged = ledger.atHeight(proposal.height() - 1);
        return logged != null && Arrays.equals(logged.digest(), proposal.previous()) ? logged : null;
    }

    private @Nullable Case find(byte[] digest) {
        for (Case each : cases) {
            if (Arrays.equals(each.digest, digest)) {
                return each;
            }
        }
        return null;
    }
}
