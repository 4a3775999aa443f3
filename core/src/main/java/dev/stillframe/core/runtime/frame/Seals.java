package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * A leader's part in the order of all groups' updates, for one term. Its {@link OrderGate} says when work may begin and replies may
 * go, which needs only the timekeepers. Its {@link Attestation attestations} go by way of the {@link Sections hubs} to the nodes that serve
 * reads. So do its wishes that other groups seal its stamps, which only reads wait for.
 */
public final class Seals {
    /** How often a group with nothing to do seals. */
    public static final long IDLE_MICROS = 250_000;

    private record Deferred(Runnable action, long stamp) {}

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private final OrderGate gate;
    private final EraSearch search;
    private final Stores stores;
    private final Drafts drafts;
    private final Dating dating;
    private final Audience audience;
    private final Exchange exchange;
    private final ArrayDeque<Deferred> deferred = new ArrayDeque<>();
    private final Delayed pastSeal = new Delayed();
    private long ownSeal;

    /** A group that has not sealed this is silent. */
    private long overdue;

    /** The newest stamp that this leader's own work waits for, and the newest that it has asked the others to seal. */
    private long needed;

    private long wished;

    /** The newest certified stamp whose reply has had to wait. */
    private long held;

    /** {@code inherited} is the stamp of the term's first block. */
    public Seals(Node node, Horizon horizon, long inherited) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.ownSeal = inherited;
        this.gate = new OrderGate(node, horizon, inherited);
        this.search = new EraSearch(node, horizon, gate);
        this.stores = new Stores(node, horizon, gate);
        this.drafts = new Drafts(node, horizon, gate);
        this.dating = new Dating(node, horizon, gate);
        this.audience = new Audience(node, horizon);
        this.exchange = new Exchange(node, horizon);
        horizon.eras.lead(true);
    }

    /**
     * For a group that may have lost blocks: tells no node how far it has sealed until it has sealed the present. A node that holds
     * the lost blocks would find its frame beyond an older seal, and take that frame for fresh.
     */
    public void dateNothingOlderThanNow() {
        drafts.answerFrom(node.clock().now());
    }

    /** Runs something once every later block may hold what has arrived by now. */
    public void admit(Runnable start) {
        gate.admit(start);
    }

    /** The same for a call, whose deadline no slow timekeepers may make it miss. */
    public void admit(Runnable start, long deadlineAt) {
        gate.admit(start, deadlineAt);
    }

    /** The same for the effect of another group's work, such as a message, with the voucher that came along. */
    public void admit(Voucher voucher, Runnable start) {
        gate.admit(voucher, start);
    }

    /** The same for an operator's command or one of its steps, which may give work to another group. */
    public void admitChange(Runnable start) {
        gate.admitChange(start);
    }

    /** Vouches for all that has been admitted so far, also in earlier terms. */
    public Voucher voucher() {
        return gate.voucher();
    }

    /** How much work has yet to be admitted. */
    public int waitingCount() {
        return gate.waitingCount();
    }

    /** Hears how long it is until the next block could be cut. */
    public void prepareCut(long inMicros, long intervalMicros) {
        gate.prepareCut(inMicros, intervalMicros);
    }

    /** When {@link #beginRound} is due, on the monotonic clock. */
    public long roundAt() {
        return gate.roundAt();
    }

    /** Between two turns, asks the timekeepers on behalf of the work for the next tick. */
    public void beginRound() {
        gate.beginRound();
        horizon.register().turn();
    }

    /** Whether a block that is due should wait a moment, for work whose round is about to return. */
    public boolean holdsCut() {
        return gate.holdsCut();
    }

    /** The stamp for a block that may hold all that has been admitted. It is the tick, unless another group has stored that. */
    public long stampFor(long tick) {
        return gate.stampFor(
                horizon.isCrowded() ? tick : Math.max(tick, Math.min(table.wanted(), horizon.eras.stored())));
    }

    /** Takes the newest certified stamp, before the turn's replies are released. */
    public void certified(long stamp) {
        ownSeal = Math.max(ownSeal, stamp);
        table.seal(node.group(), ownSeal);
        overdue = pastSeal.follow(ownSeal, node.now(), node.limits().micros(Limit.HOLD_MS));

        if (node.topology().groupCount() > 1) {
            search.turn(exchange.isLastHub());
        }
        stores.note(ownSeal, needed);
        gate.turn(ownSeal, stores.heldSince());
    }

    /** Returns whether the reply of an update with this stamp may go out, and then takes it as gone. */
    public boolean release(long stamp) {
        boolean released = stamp <= ownSeal && gate.mayRelease(stamp);
        held = released || stamp > ownSeal ? held : Math.max(held, stamp);
        if (released && isAstray()) {
            node.counters().increment(Counter.HOLDS_BY_CLOCK);
        }
        return released;
    }

    /** Whether replies have waited for distant timekeepers for so long that P8 allows no caller's deadline to pass meanwhile. */
    public boolean isHoldOverdue() {
        return gate.isOverdue(stores.heldSince());
    }

    /** How long the oldest held reply's update has waited for the timekeepers in all, while the hold is overdue. */
    public long waitedMicros() {
        return gate.waitedMicros(stores.heldSince());
    }

    /** Gives up the timekeepers for now, and with them the reads that join this group with others. */
    public void endHold() {
        gate.hurry();
    }

    /** Runs something once a reply with this certified stamp could go out, if the term lasts that long. */
    public void whenReleased(Runnable action, long stamp) {
        want(stamp);
        deferred.add(new Deferred(action, stamp));
        node.timers().wakeIn(0);
    }

    /** Whether a group has yet to seal what this one had sealed {@code hold_ms} ago. */
    public boolean isSilent(int group) {
        return table.reached(group) < overdue;
    }

    public Stream<String> warnings() {
        Stream<String> silent = node.topology().groupNumbers().stream()
                .filter(this::isSilent)
                .map(group ->
                        "it does not hear " + Topology.groupName(group) + ", so reads that touch both may be refused");
        String astray =
                "it reaches no timekeepers, so reads that touch both it and another group are refused: check its links";
        return isAstray() ? Stream.concat(silent, Stream.of(astray)) : silent;
    }

    /** The newest stamp that a group is known to have sealed, or 0. */
    public long of(int group) {
        return table.reached(group);
    }

    /** The stamp that this group should reach, with empty blocks if need be. */
    public long wanted() {
        return Math.max(needed, table.wanted());
    }

    /** Has a stamp stored, and asks every group to seal it. */
    public void want(long stamp) {
        needed = Math.max(needed, stamp);
    }

    public void receive(Ask ask) {
        table.want(ask.stamp());
        switch (ask.kind()) {
            case SEAL -> audience.await(ask.asker(), ask.stamp());
            case LISTEN, STAND_BY -> {
                dating.answer(ask, audience.listen(ask.asker(), ask.kind() == Ask.Kind.LISTEN));
                drafts.take(ask);
            }
            case DATE -> dating.answerLater(ask);
            case ROUND -> dating.answer(ask, true);
            case CONFIRM -> {
                audience.follow(ask.asker());
                drafts.take(ask);
            }
        }
    }

    /** Tells the others what is new. It follows the turn's replies. */
    public void turn() {
        while (!deferred.isEmpty() && release(deferred.element().stamp())) {
            deferred.remove().action().run();
        }
        if (gate.isIn()) {
            // No earlier frame is in order by this spell's attestations.
            want(gate.low());
        }
        wish();

        boolean attested = drafts.turn(ownSeal, wanted());
        int hub = exchange.turn(attested, wished);
        stores.turn(needed, held, hub == node.self());
        dating.turn(ownSeal);
        audience.turn(ownSeal, table.coveredByAll());
        horizon.lead(hub, audience.hasListeners());
    }

    /**
     * A wish that goes out once its stamp is stored lets each group's block confirm its attestation too. A crowd asks for the next
     * few stamps at once instead, so that all groups cut their blocks together.
     */
    private void wish() {
        if (needed > wished && (horizon.isCrowded() || !gate.isIn() || needed <= horizon.eras.stored())) {
            wished = needed;
            exchange.wish(needed);
        }
    }

    private boolean isAstray() {
        return gate.isAlone() && node.topology().groupCount() > 1;
    }
}
