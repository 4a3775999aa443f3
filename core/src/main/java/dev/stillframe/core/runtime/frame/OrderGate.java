package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term's standing with the {@link Register}, which puts its updates in order with other groups' without hearing from them.
 * While it is in an era, it keeps two rules:
 *
 * <ol>
 *   <li>Work gets into a block only above the result of a round that began after the work arrived.
 *   <li>A reply goes out only once its stamp is stored.
 * </ol>
 *
 * So an update is stamped above all that any group of the era had acknowledged before it was sent. Whatever this group did
 * outside the era lies at or below {@link #low}, and its {@link Attestation attestations} vouch for nothing earlier. After it has
 * left an era, the first rule still holds there for as far as its {@link Pledge} reaches.
 */
final class OrderGate {
    private static final Logger LOG = LoggerFactory.getLogger(OrderGate.class);
    private static final long NEVER = EraSearch.NEVER;
    private static final long PROBE_MICROS = 100_000;

    /** How far beyond its usual time a round may hold up a block that is due. */
    private static final long OVERTIME_MICROS = 2_000;

    private static final int LEAD_STEPS = 16;

    private enum State {
        /** New work waits for the round that will let it into the era. It gives no attestations, so replies need not wait. */
        ENTERING,
        IN,
        /** It has given the timekeepers up, or is the only group. Nothing waits, and no read joins it with another group. */
        ALONE
    }

    private record Arrival(Runnable start, long atMicros) {}

    /** By when the work with this number in the count of arrivals must start, if its caller's deadline is to be met. */
    private record Haste(long arrival, long byMicros) {}

    /** A round has returned {@code most} for so many arrivals. */
    private record Result(long upTo, long most) {}

    private final Node node;
    private final Horizon horizon;
    private final Eras eras;
    private final Register register;
    private final SealTable table;
    private final Pledge pledge;
    private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();
    private final PriorityQueue<Haste> hasty = new PriorityQueue<>(Comparator.comparingLong(Haste::byMicros));
    private final ArrayDeque<Result> belated = new ArrayDeque<>();
    private final ArrayDeque<Runnable> changes = new ArrayDeque<>();
    private State state = State.ENTERING;
    private Era era = Era.NONE;
    private int groups;

    /** Rises with each change of state, era or groups, so that no round from before one counts after it. */
    private long spell;

    private long spellBeganAt;
    private long low;

    /** No block of this group so far, sealed or not, is stamped above this. */
    private long lastStamp;

    /** The highest result of the rounds that have let work in. */
    private long floor;

    // Counts of arrivals: all, those that came before some round began, and those whose round has returned.
    private long arrived;
    private long asked;
    private long cleared;

    // The same for rounds of an era that it has left, and is still pledged to.
    private long askedOfPledged;
    private long clearedByPledged;

    /** The arrivals that the block which is due waits for, or -1 if none is due. Later ones must not hold it again. */
    private long heldFor = -1;

    private long heldUntil;
    // In lock step: the last tick whose round has had its moment, the next, and that one's moment.
    private long askedForTick;
    private long plannedTick;
    private long roundAt = NEVER;

    private long askedAt;
    private long probeAt;
    private long silentSince = NEVER;

    /** When it last heard that the timekeepers had answered some node, and what they had stored by then. */
    private long heardAt;

    private long heardStored;
    private long longestWaitMicros;
    private long longestWaitAt;
    private long lastStartAt;
    private boolean hurried;

    /** {@code inherited} is the stamp of the term's first block, which is above all that earlier leaders can acknowledge. */
    OrderGate(Node node, Horizon horizon, long inherited) {
        this.node = node;
        this.horizon = horizon;
        this.eras = horizon.eras;
        this.register = horizon.register();
        this.table = horizon.table;
        this.pledge = new Pledge(node, eras, inherited);
        this.lastStamp = inherited;
        this.floor = inherited;
        pledge.inherit(table.attestation(node.group()));
        change(isOnlyGroup() ? State.ALONE : State.ENTERING);
        this.low = inherited;
        // Its first updates have waited for the election too.
        this.spellBeganAt += node.limits().micros(Limit.HOLD_MS) / 2 - patienceMicros();
        this.heardAt = spellBeganAt;
        this.heardStored = eras.stored();
    }

    boolean isIn() {
        return state == State.IN && era.id() == eras.inUse().id();
    }

    boolean isAlone() {
        return state == State.ALONE;
    }

    long spell() {
        return spell;
    }

    long low() {
        return low;
    }

    long lastStamp() {
        return lastStamp;
    }

    /** Since when no round has returned though one was wanted, or {@link EraSearch#NEVER}. */
    long silentSince() {
        return silentSince;
    }

    int waitingCount() {
        return waiting.size();
    }

    void admit(Runnable start) {
        if (state == State.ALONE && waiting.isEmpty() && keepsPledge(false)) {
            start.run();
        } else {
            waiting.add(new Arrival(start, node.now()));
            arrived++;
        }
    }

    void admit(Runnable start, long deadlineAt) {
        long byMicros = deadlineAt - patienceMicros();
        if (state != State.ALONE && byMicros < node.now() + longestTripMicros()) {
            hasty.add(new Haste(arrived, byMicros));
        }
        admit(start);
    }

    void admit(Voucher voucher, Runnable start) {
        if (isIn() && voucher.era() == era.id() && keepsPledge(isInPledgedEra())) {
            floor = Math.max(floor, voucher.floor());
            start.run();
        } else {
            admit(start);
        }
    }

    void admitChange(Runnable start) {
        changes.add(start);
        admitChanges();
    }

    private void admitChanges() {
        while (!changes.isEmpty() && isPast(pledge.narrowUntil())) {
            admit(changes.remove());
        }
    }

    Voucher voucher() {
        return isIn() ? new Voucher(era.id(), floor) : Voucher.NONE;
    }

    /** Its pledge outlasts the attestation's way to the readers by about as long as it takes to replace lost timekeepers anyway. */
    Attestation attestation(long high) {
        Era of = isAlone() ? Era.NONE : era;
        long wayMicros = Math.max(register.tripMicros(), node.now() - silentSince);
        // Attestations may go on, by other nodes' stores, while its own rounds are lost. They must not keep it from
        // going
        // alone.
        long leftMicros = silentSince + patienceMicros() + register.tripMicros() - node.now();
        long wanted = node.clock().now() + Math.min(wayMicros + node.limits().micros(Limit.HOLD_MS) / 2, leftMicros);
        return new Attestation(of.id(), low, high, groups, pledge.make(of, groups, low, high, wanted), null);
    }

    /** Starts the work whose round has returned. One round serves all the rest, so it begins just in time for the next cut. */
    void prepareCut(long inMicros, long intervalMicros) {
        admitChanges();
        while (!belated.isEmpty() && !missesTick(belated.element().most())) {
            clear(belated.remove());
        }
        while (!waiting.isEmpty() && mayStart(arrived - waiting.size())) {
            Arrival next = waiting.remove();
            noteWait(node.now() - next.atMicros());
            next.start().run();
        }

        if (askedOfPledged < arrived && !isInPledgedEra() && node.clock().now() <= pledge.end()) {
            askPledged();
        }
        long leadMicros = horizon.isCrowded() ? leadInCrowd() : register.usualMicros();
        // In a crowd an arrival gets no turn of its own, so a leader that expects some must be woken in time for their
        // round.
        boolean expects = asked < arrived || (horizon.isCrowded() && node.now() - askedAt < Seals.IDLE_MICROS);
        roundAt = NEVER;
        if (isIn() && expects && horizon.isInLockStep()) {
            planRound(leadMicros, intervalMicros);
        } else if (isIn()
                && expects
                && node.timers().isDue(node.now() + inMicros - leadMicros)
                && asked < arrived
                && node.timers()
                        .isDue(askedAt
                                + Math.min(leadMicros * 3 / 2, node.settings().blockIntervalMicros()))) {
            askForFloor();
        }
    }

    /** One round for each tick. Work that has missed it takes the next tick, or its block would need a sync of its own on every node. */
    private void planRound(long leadMicros, long intervalMicros) {
        long now = node.clock().now();
        long reached = (now + leadMicros) / intervalMicros * intervalMicros;
        if (reached > askedForTick) {
            plannedTick = reached;
            beginRound();
        }
        plannedTick = askedForTick / intervalMicros * intervalMicros + intervalMicros;
        roundAt = node.now() + plannedTick - leadMicros - now;
    }

    /** In lock step, when its node is to call {@link #beginRound}. That needs no turn. */
    long roundAt() {
        return roundAt;
    }

    void beginRound() {
        roundAt = NEVER;
        askedForTick = plannedTick;
        if (isIn() && asked < arrived) {
            askForFloor();
        }
    }

    /** It is coarse, so that the leaders of one hub ask at the same moment, and share one round. */
    private long leadInCrowd() {
        long stepMicros = Math.max(1, horizon.blockIntervalMicros() / LEAD_STEPS);
        return Math.ceilDiv(register.usualMicros(), stepMicros) * stepMicros;
    }

    boolean holdsCut() {
        if (heldFor < 0) {
            heldFor = register.usualMicros() < node.settings().blockIntervalMicros() ? asked : 0;
            heldUntil = askedAt + register.usualMicros() + OVERTIME_MICROS;
        }
        return isIn()
                && cleared < heldFor
                && belated.isEmpty()
                && !node.timers().isDue(heldUntil);
    }

    /** The stamp of a block that may hold all the work that has been started. */
    long stampFor(long least) {
        heldFor = -1;
        long stamp = Math.max(least, floor + 1);
        lastStamp = Math.max(lastStamp, stamp);
        return stamp;
    }

    boolean mayRelease(long stamp) {
        return !isIn() || stamp <= low || stamp <= eras.stored();
    }

    /** Whether an update's two waits have together taken nearly twice {@code hold_ms}, as they do only if the timekeepers are far. */
    boolean isOverdue(long heldSince) {
        return isIn()
                && node.timers().isDue(heldSince + node.limits().micros(Limit.HOLD_MS) / 4 * 7 - waitBefore(heldSince));
    }

    long waitedMicros(long heldSince) {
        return waitBefore(heldSince) + node.now() - heldSince;
    }

    /** Has it go alone in its next turn, which lets every reply out. */
    void hurry() {
        hurried = true;
        node.timers().wakeIn(0);
    }

    /** Joins a round of this leader's era. */
    void raise(long stamp, Register.Done done) {
        long during = spell;
        silentSince = Math.min(silentSince, node.now());
        register.raise(era, stamp, (least, most) -> {
            if (spell == during) {
                silentSince = NEVER;
                heardAt = node.now();
                done.returned(least, most);
            }
        });
    }

    /** {@code heldSince} is since when some certified reply has waited to be stored, or {@link EraSearch#NEVER}. */
    void turn(long ownSeal, long heldSince) {
        lastStamp = Math.max(lastStamp, ownSeal);
        pledge.inherit(table.attestation(node.group()));
        heardAt = eras.stored() > heardStored ? node.now() : heardAt;
        heardStored = eras.stored();
        while (!hasty.isEmpty() && hasty.element().arrival() < cleared) {
            hasty.remove();
        }
        if (state != State.ALONE && (isOnlyGroup() || node.timers().isDue(giveUpAt(heldSince)))) {
            if (!isOnlyGroup()) {
                LOG.info("{} goes on alone, since {}", Topology.groupName(node.group()), whyAlone());
            }
            change(State.ALONE);
            low = lastStamp + 1;
            // Whatever has waited may start, even if a probe returns first. It arrived before any round that will
            // enter.
            cleared = arrived;
        }

        hurried = false;
        if (era.id() != eras.inUse().id() || groups != node.topology().groupBound()) {
            change(state == State.ALONE ? State.ALONE : State.ENTERING);
        }
        if (isOnlyGroup()) {
            silentSince = NEVER;
            return;
        }
        if (state != State.IN && node.timers().isDue(probeAt)) {
            probeAt = node.now() + PROBE_MICROS;
            node.timers().wakeAt(probeAt);
            if (state == State.ENTERING) {
                askForFloor();
            } else {
                probe();
            }
        }
    }

    private boolean mayStart(long arrival) {
        return (state == State.ALONE || arrival < cleared)
                && keepsPledge(isInPledgedEra() || arrival < clearedByPledged);
    }

    private boolean isInPledgedEra() {
        return isIn() && era.id() == pledge.era().id();
    }

    private boolean keepsPledge(boolean followsItsRound) {
        return isPast(followsItsRound ? pledge.blindUntil() : pledge.end());
    }

    /** If so, later blocks are stamped above the bound. To do that any sooner would make the whole cluster's clock leap. */
    private boolean isPast(long bound) {
        if (bound > floor
                && !node.timers().isDue(node.now() + bound - node.clock().now())) {
            return false;
        }
        floor = Math.max(floor, bound);
        return true;
    }

    private void askPledged() {
        long upTo = arrived;
        askedOfPledged = upTo;
        register.raise(pledge.era(), 0, (_, most) -> {
            floor = Math.max(floor, most);
            clearedByPledged = Math.max(clearedByPledged, upTo);
        });
    }

    /**
     * Going alone fails every read that joins this group with another. So once work is overdue, it gives up timekeepers that are
     * silent, but waits on for those that are only slow, as far as its callers' deadlines allow.
     */
    private long giveUpAt(long heldSince) {
        if (hurried) {
            return node.now();
        }
        long overdueAt = overdueAt(heldSince);
        long silentAt = heardAt + patienceMicros();
        long hasteAt = hasty.isEmpty() ? NEVER : hasty.element().byMicros();
        return Math.clamp(Math.min(silentAt, hasteAt), overdueAt, overdueAt + longestTripMicros() - patienceMicros());
    }

    private String whyAlone() {
        if (node.now() >= heardAt + patienceMicros()) {
            return "the timekeepers are silent";
        }
        if (hurried) {
            return "a reply would wait past its deadline for the timekeepers";
        }
        return !hasty.isEmpty() && node.now() >= hasty.element().byMicros()
                ? "an update would wait past its deadline for the timekeepers"
                : "the timekeepers take too long to answer it";
    }

    /** An update's two waits together must leave it time to commit, but the second may be as long as rounds are by now. */
    private long overdueAt(long heldSince) {
        long since = waiting.isEmpty() || arrived - waiting.size() < cleared
                ? NEVER
                : waiting.element().atMicros();
        long patience = patienceMicros();
        long tripMicros = Math.min(register.tripMicros(), patience) / 4 * 5;
        return state == State.ENTERING
                ? Math.min(since, spellBeganAt) + patience
                : Math.min(
                        since + patience,
                        heldSince + Math.max(patience - waitBefore(heldSince), patience / 8 + tripMicros));
    }

    /** How long the work of a seal from that time may have waited to start. A wait from long before was that of other work. */
    private long waitBefore(long heldSince) {
        return heldSince - lastStartAt > patienceMicros() ? 0 : longestWaitMicros;
    }

    private void noteWait(long micros) {
        lastStartAt = node.now();
        if (micros >= longestWaitMicros || node.now() - longestWaitAt > patienceMicros()) {
            longestWaitMicros = micros;
            longestWaitAt = node.now();
        }
    }

    private void askForFloor() {
        long upTo = arrived;
        asked = upTo;
        askedAt = node.now();
        raise(0, (_, most) -> {
            var result = new Result(upTo, most);
            if (state == State.IN && missesTick(most)) {
                belated.add(result);
            } else {
                clear(result);
            }
            if (state == State.ENTERING) {
                // All earlier work arrived before this round began, so from here on its stamps are in order too.
                state = State.IN;
                low = Math.max(most + 1, lastStamp);
            }
        });
    }

    private void clear(Result result) {
        floor = Math.max(floor, result.most());
        cleared = Math.max(cleared, result.upTo());
    }

    /**
     * Whether a round has found the crowd's tick stored before this leader has cut its block. Its work then takes the next one.
     * Otherwise all the block's updates would be stamped beyond the tick, and no page could show them until the next.
     */
    private boolean missesTick(long most) {
        long interval = horizon.blockIntervalMicros();
        long tick = most - most % interval;
        return horizon.isCrowded()
                && tick > lastStamp
                && tick <= table.wanted()
                && node.clock().now() < tick + interval;
    }

    /** Work goes on meanwhile, so it takes another round to enter. */
    private void probe() {
        long beganAt = node.now();
        raise(0, (_, _) -> {
            if (node.now() - beganAt < longestTripMicros() / 8 * 7) {
                change(State.ENTERING);
            }
        });
    }

    private void change(State next) {
        spellBeganAt = state == next && spell > 0 ? spellBeganAt : node.now();
        state = next;
        era = eras.inUse();
        groups = node.topology().groupBound();
        spell++;
        probeAt = 0;
    }

    private boolean isOnlyGroup() {
        return node.topology().groupCount() == 1;
    }

    /** A leader that is itself the slow one is more patient, since its group's pages fail once it is alone. */
    private long patienceMicros() {
        return node.limits().micros(Limit.HOLD_MS) / 2 * (dependsOnOneGroup() ? 2 : 3);
    }

    /** With slower rounds its attestations would reach the readers too late for the usual staleness limit anyway. */
    private long longestTripMicros() {
        return 3 * node.limits().micros(Limit.HOLD_MS);
    }

    /** In a small cluster, one group may have most of the timekeepers. */
    private boolean dependsOnOneGroup() {
        return node.topology().groupCount() <= 2;
    }
}
