package dev.stillframe.core.runtime.time;

import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.runtime.host.Host;

/** The time of the current turn, and the earliest time at which any protocol needs another. */
public final class Timers {
    private static final long LONGEST_WAIT_MICROS = 1_000_000;

    private final Owner owner = Owner.current();
    private final Host host;
    private final long startedAt;
    private long now;
    private long wakeAt;
    private boolean hurried;
    private long workingSince = -1;
    private final Load load;
    private final Chores chores = new Chores(this);

    public Timers(Host host) {
        this.host = host;
        this.load = new Load();
        this.now = host.monotonicMicros();
        this.startedAt = now;
    }

    /** How long its seat has run. */
    public long ranMicros() {
        return now - startedAt;
    }

    /** Reads the monotonic clock for an onlooker. No turn need follow, so the time until the next is not work. */
    public void glance() {
        owner.check();
        now = host.monotonicMicros();
    }

    /** Reads the monotonic clock. Every event does this first. */
    public void refresh() {
        glance();
        workingSince = workingSince < 0 ? now : workingSince;
    }

    public Load load() {
        owner.check();
        return load;
    }

    public Chores chores() {
        return chores;
    }

    public long now() {
        return now;
    }

    /** Forgets the last turn's wishes: each protocol states them again in every turn. */
    public void beginTurn() {
        refresh();
        wakeAt = now + LONGEST_WAIT_MICROS;
        hurried = false;
    }

    public void wakeAt(long micros) {
        owner.check();
        wakeAt = Math.min(wakeAt, micros);
    }

    /** Zero asks for the next turn at once: there is work left over. */
    public void wakeIn(long micros) {
        hurried |= micros <= 0;
        wakeAt(now + Math.min(micros, LONGEST_WAIT_MICROS));
    }

    /** Whether a time has come. If it has not, there will be a turn when it does. */
    public boolean isDue(long micros) {
        owner.check();
        if (micros > now) {
            wakeAt(micros);
        }
        return micros <= now;
    }

    /** Runs a part of a turn, and returns the earliest time at which that part needs another. */
    long wishOf(Runnable part) {
        long others = wakeAt;
        wakeAt = now + LONGEST_WAIT_MICROS;
        part.run();
        long wish = wakeAt;
        wakeAt = Math.min(others, wish);
        return wish;
    }

    /** Whether a turn has been asked for within this long from now. */
    public boolean wakesWithin(long micros) {
        return wakeAt <= now + micros;
    }

    /** Ends a turn. */
    public long untilNextTurn() {
        refresh();
        load.worked(workingSince, now);
        workingSince = -1;
        return hurried ? 0 : Math.max(1, wakeAt - now);
    }
}
