package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Gets the rows that a node's lanes lack: from its own group's state, from a feed that is about to bring them, or else from a replica. */
public final class Fetches {
    static final long DOWN_MICROS = 200_000;

    // What cannot be timed here: a row's cost to its server, and a batch's to the links at both ends.
    private static final long ROW_MICROS = 1;
    private static final long BATCH_MICROS = 50;

    private record Arrival(Trip trip, Fetched.Served served) {}

    private final Node node;
    private final Store store;
    private final @Nullable OwnRows own;
    private final SteadyReplica.RoundTrip everywhere = new SteadyReplica.RoundTrip(256);
    private final AtomicReferenceArray<Upstream> upstreams;
    private final Rounds rounds;
    private final LinkBudget links;
    private final FetchBudget budget;
    private final BitSet active = new BitSet();

    /** Like the errands under way, these are bounded by the reads that the lanes have admitted. */
    private final HeldBatches held;

    private final List<Arrival> arrived = new ArrayList<>();

    private final AtomicLong loanEpoch = new AtomicLong();

    private int finalRuns;

    /** {@code own} is null on a node that has no group. Any thread may ask {@code keepsUp}. */
    public Fetches(Node node, Store store, @Nullable OwnRows own, BooleanSupplier keepsUp) {
        this.budget = new FetchBudget(node, keepsUp);
        this.node = node;
        this.store = store;
        this.held = new HeldBatches(node, store.cursor(), budget, this::send);
        this.own = own;
        this.links = new LinkBudget(node);
        this.rounds = new Rounds(node);
        this.upstreams = new AtomicReferenceArray<>(node.settings().groupRoom());
    }

    /** Any thread. */
    public FetchBudget budget() {
        return budget;
    }

    /** Any thread: whether an errand may as well wait to be started until {@link #isRoundDue}. */
    public boolean needsRound(FetchBatch errand) {
        return !errand.awaitsFeed && errand.group != node.group();
    }

    /** If none is, there will be a turn when one is. */
    public boolean isRoundDue() {
        return rounds.isDue();
    }

    public void start(FetchBatch errand) {
        if (errand.awaitsFeed) {
            held.add(errand);
        } else {
            send(errand);
        }
    }

    /**
     * Hears that more, or fewer, reads run here that no other node will take: those of this leader's updates, and calls that have moved
     * here. Fetches then go around links that are down. Other reads had better be passed on, since fetches are rationed.
     */
    public void countFinalRuns(int more) {
        finalRuns += more;
    }

    public void fetched(int from, Decoder answer) {
        long id = answer.i64();
        Upstream upstream = upstreamOf(from);
        Trip trip = upstream == null ? null : upstream.answered(from, id);
        if (trip != null) {
            arrived.add(new Arrival(trip, trip.parse(from, answer)));
            rounds.answered(trip);
            deliverIfDue();
        }
    }

    public void behind(int from, Behind behind) {
        Upstream upstream = upstreamOf(from);
        if (upstream != null) {
            upstream.behind(from, behind);
        }
    }

    public void linkDown(int peer) {
        if (node.topology().isVoter(peer)) {
            upstream(node.topology().groupOf(peer)).linkDown(node.topology().replicaOf(peer));
        }
    }

    public void turn() {
        held.turn();
        deliverIfDue();
        List<Trip> round = rounds.take();
        if (!round.isEmpty()) {
            begin(round);
        }
        for (int group = active.nextSetBit(0); group >= 0; group = active.nextSetBit(group + 1)) {
            active.set(group, upstream(group).turn());
        }
    }

    /** Takes back what was lent of this node's own state, if that has been found damaged. */
    public void checkLoans() {
        if (own != null && !own.serving().getAsBoolean()) {
            loanEpoch.incrementAndGet();
        }
    }

    /** Any thread. */
    public long loanEpoch() {
        return loanEpoch.get();
    }

    /** Whether any fetch is under way. */
    public boolean isBusy() {
        return !active.isEmpty();
    }

    /** The replica of a group that this node asks. */
    public int steadyReplica(int group) {
        return upstream(group).steadyReplica();
    }

    /** Any thread: why a group is not answering, or null if it is. */
    public @Nullable String trouble(int group) {
        Upstream upstream = upstreams.get(group);
        return upstream == null ? null : upstream.trouble();
    }

    /** Any thread: whether a group has gone unheard for longer than a slow one would. */
    public boolean isDown(int group, long now) {
        return isUnheard(group, DOWN_MICROS, now);
    }

    /** Any thread: whether a group has answered no fetch for so long. */
    public boolean isUnheard(int group, long micros, long now) {
        Upstream upstream = upstreams.get(group);
        return upstream != null && upstream.hasBeenInTroubleFor(micros, now);
    }

    /** After this long without an answer, a group is taken for dead. */
    public static long giveUpMicros(Limits limits) {
        return limits.micros(Limit.STALENESS_MS) / 2;
    }

    /** Whether a group's trouble has lasted for longer than a silent group is waited for. */
    public boolean isSilent(int group) {
        return upstream(group).isSilent();
    }

    public int count() {
        return held.count()
                + arrived.size()
                + rounds.count()
                + active.stream().map(group -> upstream(group).count()).sum();
    }

    /** The lanes come first, since keeping a row takes longer than handing it on. */
    private void deliverIfDue() {
        if (arrived.isEmpty() || !rounds.takeAnswers()) {
            return;
        }
        long beganAt = node.host().monotonicMicros();
        arrived.forEach(each -> each.trip().end(each.served()));
        for (Arrival each : arrived) {
            Trip trip = each.trip();
            List<byte @Nullable []> values = each.served().values();
            for (int i = 0; i < values.size(); i++) {
                store.offer(trip.group, trip.keys.get(i), values.get(i), trip.frame);
            }
        }
        arrived.clear();
        charge(beganAt, 0);
    }

    private void begin(List<Trip> round) {
        long beganAt = node.host().monotonicMicros();
        BitSet groups = new BitSet();
        long rows = 0;
        for (Trip trip : round) {
            upstream(trip.group).start(trip);
            groups.set(trip.group);
            rows += trip.lookups();
        }
        active.or(groups);
        charge(beganAt, ROW_MICROS * rows + BATCH_MICROS * groups.cardinality());
    }

    private void charge(long beganAt, long moreMicros) {
        long now = node.host().monotonicMicros();
        budget.spend(now - beganAt + moreMicros, now);
    }

    private void send(FetchBatch errand) {
        AppliedBlock block =
                own != null && !errand.needsDisk && errand.group == node.group() ? own.at(errand.frame) : null;
        if (block != null) {
            errand.end(new Fetched.Lent(block.height(), block.state(), loanEpoch.get()));
            return;
        }
        node.counters()
                .add(
                        Counter.ROWS_FETCHED,
                        errand.rows().size() + errand.ranges().size());
        rounds.add(errand);
    }

    private Upstream upstream(int group) {
        Upstream upstream = upstreams.getPlain(group);
        if (upstream == null) {
            upstream =
                    new Upstream(node, group, new SteadyReplica(node, group, everywhere), links, () -> finalRuns > 0);
            upstreams.set(group, upstream);
        }
        return upstream;
    }

    private @Nullable Upstream upstreamOf(int peer) {
        return node.topology().isVoter(peer)
                ? upstreams.getPlain(node.topology().groupOf(peer))
                : null;
    }
}
