package dev.stillframe.server.lane;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a lane to a new thread when one read has kept the old one for too long. For the replica's thread. */
final class Watchdog {
    /** In processor time, so that a lane that merely waits for a core is left alone. */
    static final long PATIENCE_NANOS = 100_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

    /** A thread, first seen in one turn and one read. */
    private record Sighting(Shift shift, long turn, Request request, long atNanos, long cpuNanos) {}

    private final HttpLane lane;
    private final Limits limits;
    private final SlowReads slowReads;
    private final List<Sighting> relieved = new ArrayList<>();
    private Shift shift;
    private @Nullable Sighting last;

    Watchdog(HttpLane lane, Limits limits, SlowReads slowReads) {
        this.lane = lane;
        this.limits = limits;
        this.slowReads = slowReads;
        this.shift = lane.startShift(() -> {});
    }

    int relievedThreads() {
        return relieved.size();
    }

    /**
     * Returns whether there is anything to keep an eye on.
     *
     * @param early whether a thread may be relieved before its read is overdue
     * @param stuck is given each thread that is given up on
     */
    @SuppressWarnings("ReferenceEquality")
    boolean check(long nowNanos, boolean early, Consumer<Thread> stuck) {
        long turn = shift.currentTurn();
        Request request = turn == 0 ? null : shift.running();
        Sighting seen = last;
        if (request == null) {
            last = null;
        } else if (seen == null || seen.turn() != turn || seen.request() != request) {
            last = new Sighting(shift, turn, request, nowNanos, ThreadClock.cpuNanos(shift.thread));
        } else if (ThreadClock.cpuNanos(shift.thread) - seen.cpuNanos() >= PATIENCE_NANOS
                && (early || isOverdue(seen, nowNanos))) {
            relieve(seen);
        }
        relieved.removeIf(it -> hasEnded(it, nowNanos, stuck));
        return last != null || !relieved.isEmpty();
    }

    private void relieve(Sighting seen) {
        last = null;
        List<OpenRead> begun = shift.relieve(seen.turn());
        if (begun != null) {
            shift.engine.retire();
            relieved.add(seen);
            slowReads.add(seen.request(), shift.thread, seen.atNanos());
            shift = lane.startShift(() -> lane.inherit(begun, seen.request()));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasEnded(Sighting seen, long nowNanos, Consumer<Thread> stuck) {
        Shift old = seen.shift();
        boolean ended = !old.thread.isAlive();
        if (ended || old.running() != seen.request()) {
            slowReads.ended(old.thread);
        }
        if (!ended && !old.thread.isAbandoned() && isOverdue(seen, nowNanos)) {
            LOG.warn(
                    "gave up on the thread that runs {}.{}",
                    seen.request().service(),
                    seen.request().method());
            old.abandon();
            stuck.accept(old.thread);
        }
        return ended;
    }

    private boolean isOverdue(Sighting seen, long nowNanos) {
        return nowNanos - seen.atNanos() >= seen.request().allowedMicros(limits) * 1000 + HttpLane.GRACE_NANOS;
    }
}
