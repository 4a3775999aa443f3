package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;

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
 * outside the era lies at or below {@link #low}, and its {@link OrderReport words} vouch for nothing earlier.
 */
final class OrderGate {
    private static final long NEVER = EraSearch.NEVER;
    private static final long PROBE_MICROS = 100_000;

    /** How far beyond its usual time a round may hold up a block that is due. */
    private static final long OVERTIME_MICROS = 2_000;

    private enum State {
        /** New work waits for the round that will let it into the era. It gives no words, so replies need not wait. */
        ENTERING,
        IN,
        /** It has given the timekeepers up, or is the only group. Nothing waits, and no read joins it with another group. */
        ALONE
    }

    private record Arrival(Runnable start, long atMicros) {}

    private final Node node;
    private final Eras eras;
    private final Register register;
    private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();
    private State state = State.ENTERING;
    private Era era = Era.NONE;

    /** Rises with each change of state or era, so that no round from before one counts after it. */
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

    /** The arrivals that the block which is due waits for, or -1 if none is due. Later ones must not hold it again. */
    private long heldFor = -1;

    private long heldUntil;
    private long askedAt;
    private long probeAt;
    private long silentSince = NEVER;
    private long longestWaitMicros;
    private long longestWaitAt;

    /** {@code inherited} is the stamp of the term's first block, which is above all that earlier leaders can acknowledge. */
    OrderGate(Node node, Horizon horizon, long inherited) {
        this.node = node;
        this.eras = horizon.eras;
        this.register = horizon.register();
        this.lastStamp = inherited;
        change(isOnlyGroup() ? State.ALONE : State.ENTERING);
        this.low = inherited;
        // Its first updates have waited for the election too.
        this.spellBeganAt += node.limits().micros(Limit.HOLD_MS) / 2 - patienceMicros();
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
        if (state == State.ALONE && waiting.isEmpty()) {
            start.run();
        } else {
            waiting.add(new Arrival(start, node.now()));
            arrived++;
        }
    }

    /** Starts the work whose round has returned. One round serves all the rest, so it begins just in time for the next cut. */
    void prepareCut(long inMicros) {
        while (!waiting.isEmpty() && (state == State.ALONE || arrived - waiting.size() < cleared)) {
            Arrival next = waiting.remove();
            noteWait(node.now() - next.atMicros());
            next.start().run();
        }

        long leadMicros = register.usualMicros();
        if (isIn()
                && asked < arrived
                && node.timers().isDue(node.now() + inMicros - leadMicros)
                && node.timers()
                        .isDue(askedAt
                                + Math.min(leadMicros * 3 / 2, node.settings().blockIntervalMicros()))) {
            askForFloor();
        }
    }

    boolean holdsCut() {
        if (heldFor < 0) {
            heldFor = register.usualMicros() < node.settings().blockIntervalMicros() ? asked : 0;
            heldUntil = askedAt + register.usualMicros() + OVERTIME_MICROS;
        }
        return isIn() && cleared < heldFor && !node.timers().isDue(heldUntil);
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

    /** Joins a round of this leader's era. */
    void raise(long stamp, Register.Done done) {
        long during = spell;
        silentSince = Math.min(silentSince, node.now());
        register.raise(era, stamp, (least, most) -> {
            if (spell == during) {
                silentSince = NEVER;
                done.returned(least, most);
            }
        });
    }

    /** {@code heldSince} is since when some certified reply has waited to be stored, or {@link EraSearch#NEVER}. */
    void turn(long ownSeal, long heldSince) {
        lastStamp = Math.max(lastStamp, ownSeal);
        if (state != State.ALONE && (isOnlyGroup() || node.timers().isDue(giveUpAt(heldSince)))) {
            change(State.ALONE);
            low = lastStamp + 1;
            // Whatever has waited may start, even if a probe returns first. It arrived before any round that will
            // enter.
            cleared = arrived;
        }

        if (isOnlyGroup()) {
            silentSince = NEVER;
            return;
        }
        if (era.id() != eras.inUse().id()) {
            change(state == State.ALONE ? State.ALONE : State.ENTERING);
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

    /** An update's two waits together must leave it time to commit. */
    private long giveUpAt(long heldSince) {
        long since = waiting.isEmpty() || arrived - waiting.size() < cleared
                ? NEVER
                : waiting.element().atMicros();
        long patience = patienceMicros();
        return state == State.ENTERING
                ? Math.min(since, spellBeganAt) + patience
                : Math.min(since + patience, heldSince + Math.max(patience - longestWaitMicros, patience / 8));
    }

    private void noteWait(long micros) {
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
            floor = Math.max(floor, most);
            cleared = Math.max(cleared, upTo);
            if (state == State.ENTERING) {
                // All earlier work arrived before this round began, so from here on its stamps are in order too.
                state = State.IN;
                low = Math.max(most + 1, lastStamp);
            }
        });
    }

    /** Work goes on meanwhile, so it takes another round to enter. */
    private void probe() {
        long beganAt = node.now();
        raise(0, (_, _) -> {
            if (node.now() - beganAt < patienceMicros() / 16 * (dependsOnOneGroup() ? 7 : 14)) {
                change(State.ENTERING);
            }
        });
    }

    private void change(State next) {
        spellBeganAt = state == next && spell > 0 ? spellBeganAt : node.now();
        state = next;
        era = eras.inUse();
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

    /** In a small cluster, one group may have most of the timekeepers. */
    private boolean dependsOnOneGroup() {
        return node.topology().groupCount() <= 2;
    }
}
