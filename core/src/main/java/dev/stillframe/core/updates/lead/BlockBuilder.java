package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.rejoin.StampGaps;
import dev.stillframe.core.across.rejoin.TimelineHistory;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Outages;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.run.Logged;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.frame.Testimony;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.ClusterClock;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Block;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Commands;
import dev.stillframe.core.updates.block.Effect;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.ReadFrame;
import dev.stillframe.core.updates.block.Receipt;
import dev.stillframe.core.updates.block.ReceiptIndex;
import dev.stillframe.core.updates.block.ReceiptTable;
import dev.stillframe.core.updates.block.Tip;
import dev.stillframe.core.updates.block.Transaction;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import dev.stillframe.core.updates.reproduce.Proposal;
import dev.stillframe.core.updates.submit.Settled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The block that a leader is filling, and all that is to follow from it. It is made on the replica's thread. */
public final class BlockBuilder {
    private static final int MOST_TRACES = 4;

    private static final int FULL_BYTES = 1 << 20;
    private static final long FULL_STEPS = 4_000_000;
    private static final long FULL_ADDED_BYTES = 1 << 20;
    private static final int FULL_UPDATES = 2000;

    /** Steps say little of a cold or starved JVM, and every group waits for this one's seals. */
    private static final long FULL_MICROS = 15_000;

    /**
     * What the try of an update that keeps losing rests on. Younger updates that would spoil it wait.
     *
     * @param awaited the groups that its reads may be waiting for
     * @param carried it comes from the open block before, so older updates see it too. It binds those that have begun to wait for
     *     its frame. If they went between two tries of one frame, a hot key would get through only one try each time
     */
    record Claim(ReadSet readSet, long frame, BitSet awaited, boolean carried) {}

    /** A finished block. {@code proposal} is null if there is nothing to reproduce, or nobody to do it. */
    public record Product(
            BlockRun.Finished finished,
            byte[] payload,
            @Nullable Proposal proposal) {}

    private final LeaderContext leading;
    private final Node node;
    private final BlockRun run;
    private final long previousStamp;
    private final BlockTime time;

    private final ReceiptIndex.View receipts;
    private final KeyRoom keyRoom;
    private final long[] seals;
    private final LaidClaims claims = new LaidClaims();
    private final List<Runnable> afterRun = new ArrayList<>();
    private final List<Runnable> whenLogged = new ArrayList<>();
    private final List<Runnable> whenDiscarded = new ArrayList<>();
    private final WriteGate gate;
    private Guard guard = new Guard();
    private long fullAt;
    private long steps;

    /** Of its updates' questions, answers and replies, which it keeps until it is logged. */
    private long keptBytes;

    private int traces;

    private int updates;
    private long wantedSeal;
    private boolean wanted;
    private boolean closed;
    private boolean inStep;
    private boolean turnsWaived;
    private @Nullable List<ReceiptTable> shelves;
    private boolean ended;
    private @Nullable Product product;

    /** {@code branch} is as in {@link ReceiptIndex.View}. */
    public BlockBuilder(LeaderContext leading, Tip previous, Object branch, long stamp, Catalog catalog) {
        this.leading = leading;
        this.node = leading.node();
        this.previousStamp = previous.stamp();

        this.receipts = new ReceiptIndex.View(
                previous.state(),
                previous.height(),
                leading.ledger().certified().height(),
                leading.ledger().resets(),
                branch);
        this.seals = new long[node.topology().groupBound()];
        Arrays.setAll(seals, leading.seals()::of);
        this.fullAt = node.host().monotonicMicros() + FULL_MICROS;
        // A stamp is rounded down to its tick, which each restart by the wall clock would otherwise lose.
        long wallMicros = node.host().wallMicros() - (node.clock().now() - stamp);
        var opening = new Commands(
                Header.FORMAT,
                stamp,
                wallMicros,
                node.limits().micros(Limit.IDEMPOTENCY_MS),
                leading.courier().run(),
                List.of());
        this.run = new BlockRun(node.settings(), previous, leading.term(), opening, catalog);
        this.gate = new WriteGate(run);
        this.keyRoom = new KeyRoom(node.settings(), run, previous.tree());
        enterClusterVersion(previous);
        this.time = BlockTime.correct(previous.stamp(), run, node);
        TimelineHistory.note(run.state(), leading.courier().run(), previous.stamp());
        if (FinalStop.isIn(run.state())) {
            FinalStop.announce(run.state());
        }
        if (run.hasLeapt()) {
            add(new Item.Grace(Identity.Attempt.longestMicros(node.limits())));
            StampGaps.note(run.state(), previous.stamp(), run.stamp());
            noteOutage();
        }
    }

    private void enterClusterVersion(Tip previous) {
        long version = run.regime().version();
        // Any older state has been converted before its group has a leader that takes work.
        if (version < Version.OLDEST && !Arrays.equals(previous.tree().rootHash(), Snapshot.EMPTY.rootHash())) {
            throw new IllegalStateException("only the first block of a new group may enter the cluster version");
        }
        if (version > node.host().software().newestVersion()) {
            throw new IllegalStateException(Version.whyUnknown("its group's state", version));
        }
        if (version < node.clusterVersion()) {
            add(new Item.Enter(new Regime(node.clusterVersion(), run.regime().epoch())));
        }
    }

    /** Nothing here can tell a restart from one on old disks, so it allows for what the group may have done meanwhile. */
    private void noteOutage() {
        long startStamp = node.clock().offset() + node.clock().startedAt();
        // A follower's token may name the frame just before a block.
        var outage = new Testimony.Outage(previousStamp, Math.min(startStamp, stamp() - 1));
        if (outage.isLong()) {
            Outages.note(run.state(), outage);
        }
        if (startStamp > previousStamp && Deployment.runsAny(run.state())) {
            long micros = ClusterClock.elapsedMicros(previousStamp, stamp());
            add(new Item.RaiseIds(
                    Tally.idsAfterOutage(run.ids(), micros, node.host().random())));
        }
    }

    public BlockRun run() {
        return run;
    }

    public KeyRoom keyRoom() {
        return keyRoom;
    }

    /** The state so far, for changing the platform's own rows. */
    public WritableRows writes() {
        return run.state();
    }

    public long stamp() {
        return run.stamp();
    }

    /** What {@code cx.now()} gives at this block's stamp, or at the one before. */
    long timeAt(long frame) {
        return time.at(frame);
    }

    /** Timers are due up to this time. */
    public long timerMicros() {
        return time.timerMicros();
    }

    long previousStamp() {
        return previousStamp;
    }

    /** The newest stamp that a group was known to have sealed when this open block began. */
    long sealOf(int group) {
        return group < seals.length ? seals[group] : 0;
    }

    /** Begins, or goes on with, the part that runs on the service worker. A leader that is {@code behind} needs fuller blocks. */
    public void runUnder(Guard given, boolean behind) {
        guard = given;
        gate.endChores();
        fullAt = node.host().monotonicMicros() + (behind ? 2 : 1) * FULL_MICROS;
    }

    /** Runs service code. */
    public <T> T guarded(Subject subject, Guard.Work<T> work) throws Refusal {
        return guard.run(subject, run.catalog(), work);
    }

    /**
     * Whether a call may run now.
     *
     * @throws Refusal if it is in quarantine
     */
    public boolean admits(Subject subject) throws Refusal {
        return leading.quarantine().check(subject, run.catalog());
    }

    /** For a job that runs on the service worker. */
    @Nullable
    public Receipt findReceipt(String shard, Identity identity) {
        return run.findReceipt(leading.receipts(), receipts, shard, identity);
    }

    /** The same, for one of those that merged shards had under one key. */
    @Nullable
    public Receipt findInherited(String shard, String key, Predicate<Receipt> wanted) {
        return run.findInherited(leading.receipts(), receipts, shard, new Identity.Key(key), wanted);
    }

    /** Those that held receipts when this open block began. */
    public List<ReceiptTable> shelves() {
        if (shelves == null) {
            shelves = ReceiptTable.all(receipts.rows());
        }
        return shelves;
    }

    /** Counts memory that a job has taken in this open block, and for which room is sought only after it. */
    void keep(long bytes) {
        keptBytes += bytes;
    }

    /** Counts a run, whether or not it takes effect. */
    void count(Execution execution) {
        steps += execution.steps();
    }

    public boolean isFull() {
        return closed
                || node.host().monotonicMicros() >= fullAt
                || updates >= FULL_UPDATES
                || run.shownBytes() >= FULL_BYTES
                || keptBytes >= FULL_BYTES
                || steps >= FULL_STEPS
                || run.addedBytes() >= FULL_ADDED_BYTES;
    }

    /** Grows by about one with the work that fills a block, by whichever measure. Only differences mean anything. */
    public double fullness() {
        return (double) (node.host().monotonicMicros() - fullAt) / FULL_MICROS
                + (double) updates / FULL_UPDATES
                + (double) (run.shownBytes() + keptBytes + run.addedBytes()) / FULL_BYTES
                + (double) steps / FULL_STEPS;
    }

    /** The resharding under way, if any. */
    @Nullable
    public Reshard reshard() {
        return gate.reshard();
    }

    public WriteGate gate() {
        return gate;
    }

    /** For a chore: sets or deletes a service's row, which the {@link #gate} must allow. */
    public void rewrite(Writer writer, Shard shard, byte[] row, byte @Nullable [] value) {
        gate.require(writer, shard.name());
        if (gate.isLent(row)) {
            throw new IllegalStateException("a row of " + shard.name() + " is written while it is lent");
        }
        writes().set(row, value);
    }

    /** Whether an update must wait, since it sends to a service that is being resharded. */
    public boolean holdsMessagesOf(Execution execution) {
        Reshard held = reshard();
        if (held == null) {
            return false;
        }
        // A timer with no shard key must not come in behind the split's last look at the timers.
        Transaction run = execution.transaction();
        return Stream.concat(
                        run.postings().stream(), held.plan().splitsOnlyShard() ? run.timers().stream() : Stream.empty())
                .anyMatch(posting -> held.holds(posting.channel().to()));
    }

    public boolean isClosed() {
        return closed;
    }

    /** Has the block take every step of a full one even if it is empty. That costs less than sends and syncs of its own. */
    public void keepInStep() {
        inStep = true;
    }

    public boolean keepsInStep() {
        return inStep;
    }

    /** Says that somebody waits for this block. */
    public void want() {
        wanted = true;
    }

    /** Says that somebody waits for every group to seal a frame. */
    void wantSeal(long frame) {
        wantedSeal = Math.max(wantedSeal, frame);
    }

    public boolean isWanted() {
        return wanted || wantedSeal > previousStamp;
    }

    public void add(Item item) {
        run.apply(item);
        closed |= item instanceof Item.Activate || item instanceof Item.Place;
    }

    /** Adds an update, given its last run, or null if it failed without one. */
    public Effect add(Item.Update item, @Nullable Execution execution) {
        requireAdmitted(item, execution);
        updates++;
        want();
        if (execution != null && item.inputs().failure() == null) {
            ReadFrame reads = item.inputs().reads();
            leading.recentWrites()
                    .add(
                            execution.transaction().writtenKeys(),
                            stamp(),
                            reads == null ? RecentWrites.NO_FRAME : reads.frame());
            String timed = execution.transaction().timedShard();
            AtomicRows atomic = execution.transaction().atomicRows();
            if (atomic != null) {
                leading.loans().committed(execution.transaction(), atomic, stamp());
            }
            // An atomic update may have kept an earlier time.
            if (timed != null && (atomic == null || item.inputs().time() >= timeAt(stamp()))) {
                leading.recentWrites().addTime(timed, stamp(), item.inputs().time());
            }
        }
        if (execution != null) {
            show(execution.logged());
        }
        for (Result answer : item.inputs().answers()) {
            keptBytes += answer.size();
        }
        Effect effect = run.commit(item, execution);
        String shard = item.subject().shard();
        whenLogged(() -> node.counters().updated(shard));
        effect.sent().forEach(sent -> whenLogged(() -> leading.courier().posted(sent.channel(), sent.sequence())));
        return effect;
    }

    private void requireAdmitted(Item.Update item, @Nullable Execution execution) {
        gate.require(Writer.WORK_UNDER_WAY, item.subject().shard());
        if (execution == null) {
            return;
        }
        Transaction transaction = execution.transaction();
        AtomicRows atomic = transaction.atomicRows();
        if ((atomic != null && !admitsCallees(atomic))
                || leading.loans().bind(transaction, item.inputs().failure() == null)) {
            throw new IllegalStateException(item.subject() + " has used a frozen shard or a lent row");
        }
    }

    /** Whether the gate admits an atomic update to all of this group's shards in which it ran. */
    boolean admitsCallees(AtomicRows rows) {
        return rows.shards().stream()
                .allMatch(shard -> shard.group() != node.group() || gate.admits(Writer.WORK_UNDER_WAY, shard.name()));
    }

    /** Sends a letter on the platform's own behalf. */
    public void post(Channel channel, int toGroup, Letter letter) {
        want();
        long sequence = channel.post(writes(), letter, null, toGroup, run.origin());
        whenLogged(() -> leading.courier().posted(channel, sequence));
    }

    /** Writes the lines of an update's last run. */
    void show(Logged lines) {
        if (!lines.lines().isEmpty()) {
            whenLogged(() -> lines.writeTo(node.host().serviceLog()));
        }
    }

    /** Replies once this block is in the log and every group has sealed it. */
    public void reply(Ticket ticket, Response response) {
        want();
        whenLogged(() -> leading.replies().hold(ticket, stamp(), response, null));
    }

    /** Gives the reply that a receipt holds, once every group has sealed the block that it is of. */
    public void replay(Ticket ticket, Receipt receipt, @Nullable String trace) {
        Response response = switch (receipt.result()) {
            case Failure thrown -> thrown.withTrace(trace);
            case Result.Value value -> new Answer(value.bytes(), trace);
        };
        long mark = LostTime.markAfter(
                run.catalog().lost(), ticket.forward().after(), ticket.forward().tokenMark());
        var place = new Settled.Place(receipt.group(), receipt.height(), receipt.reads(), mark);
        wantSeal(receipt.stamp());
        keptBytes += receipt.result().size();
        whenLogged(() -> leading.replies().hold(ticket, receipt.stamp(), response, place));
    }

    /** Counts a trace that nobody has asked for. In a crowd every update is slow, so a block has only a few. */
    public boolean mayTrace() {
        return ++traces <= MOST_TRACES;
    }

    /** Replies with nothing once this block is certified, which shows that this node still led. */
    public void passBarrier(Ticket ticket) {
        passBarrier(ticket, new byte[0]);
    }

    /** The same, with the group's {@link Testimony}. */
    public void testify(Ticket ticket) {
        passBarrier(
                ticket,
                new Testimony(
                                stamp(),
                                node.topology().epoch(),
                                Outages.of(run.state()),
                                TimelineHistory.lastNames(run.state(), stamp()))
                        .toBytes());
    }

    private void passBarrier(Ticket ticket, byte[] answer) {
        want();
        whenLogged(() -> leading.replies().passBarrier(ticket, stamp(), new Answer(answer)));
    }

    /** A final refusal is an answer from this open block's state, so it waits until that is certified. */
    public void refuse(Ticket ticket, Failure failure) {
        if (failure.code().isPassing()) {
            whenLogged(() -> leading.replies().refuse(ticket, failure));
        } else {
            want();
            whenLogged(() -> leading.replies().refuseOnceSealed(ticket, stamp(), failure));
        }
    }

    /** Does something on the replica's thread as soon as the jobs have been attempted. It may use the jobs. */
    void afterRun(Runnable action) {
        afterRun.add(action);
    }

    /** Does something on the replica's thread once all that this open block saw and did is in the log. It must not use the jobs. */
    public void whenLogged(Runnable action) {
        whenLogged.add(action);
    }

    /** Does something if this open block comes to nothing, in the reverse of the order given. It may use the jobs. */
    public void whenDiscarded(Runnable action) {
        whenDiscarded.add(action);
    }

    void claim(Claim claim) {
        claims.add(claim);
    }

    /** An update has gone ahead of the claims on ids and the time. The others go with it, so that the next try has peace. */
    void waiveTurns() {
        turnsWaived = true;
    }

    boolean areTurnsWaived() {
        return turnsWaived;
    }

    /** A claim that {@code binds} a transaction, which was tried at a frame and would spoil the try behind that claim. */
    @Nullable
    Claim claimAgainst(Transaction transaction, long frame, Predicate<Claim> binds) {
        return claims.first(
                transaction.writtenKeys(),
                claim -> claim.readSet().areSpoiltBy(transaction, claim.frame() == frame) && binds.test(claim));
    }

    /** Ends the running of an open block that is to make a block. One that nobody wants is left without. */
    public void end() {
        ended = true;
        var _ = run.close();
    }

    public boolean makesBlock() {
        return ended;
    }

    /** Hashes and encodes the block, on any thread and with no change to this open block. {@code before} is the block that it follows. */
    public Product hash(AppliedBlock before) {
        BlockRun.Finished finished = run.finish(before);
        byte[] payload = finished.block().toPayload();
        // The window then shares the log's copy.
        Block block = Block.parse(payload);
        var logged = new BlockRun.Finished(block, finished.outcome());
        boolean checked = (inStep || !block.isEmpty()) && node.topology().voting() > 1;
        return new Product(
                logged,
                payload,
                checked
                        ? Proposal.of(
                                logged.applied(),
                                run.commands(),
                                run.checks(),
                                node.host().software(),
                                keptBytes + run.shownBytes())
                        : null);
    }

    public void hashed(Product made) {
        product = made;
    }

    /** Null until it has been hashed, and for good if it makes no block. */
    @Nullable
    public Product product() {
        return product;
    }

    /** What it keeps until it is logged. Ask only once it has run. */
    public long heldBytes() {
        if (product == null) {
            return keptBytes + (ended ? run.addedBytes() + 2 * run.shownBytes() : 0);
        }
        Proposal proposal = product.proposal();
        return keptBytes + product.payload().length + (proposal == null ? 0 : proposal.commands().length);
    }

    public void ran() {
        leading.seals().want(wanted ? stamp() : wantedSeal);
        afterRun.forEach(Runnable::run);
    }

    public void logged() {
        whenLogged.forEach(Runnable::run);
    }

    public void discarded() {
        whenDiscarded.reversed().forEach(Runnable::run);
    }
}
