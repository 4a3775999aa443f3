package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Request;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The reads that have each kept a thread for themselves, on any of a node's lanes. While one runs, its like is held
 * back, so that a client that repeats a bad call costs the node one thread.
 */
final class SlowReads {
    /** A method's other arguments may be harmless, until this many have proved otherwise. */
    static final int MOST_OF_ONE_METHOD = 3;

    enum Verdict {
        RUN,
        /** Until one of the slow reads ends. */
        WAIT,
        /** The very same call has already run for longer than this one may. */
        REFUSE
    }

    private record SlowRead(Request request, Thread thread, long sinceNanos) {}

    private final List<SlowRead> running = new CopyOnWriteArrayList<>();

    void add(Request request, Thread thread, long sinceNanos) {
        running.add(new SlowRead(request, thread, sinceNanos));
    }

    void ended(Thread thread) {
        running.removeIf(read -> read.thread().equals(thread));
    }

    /** For when the code has changed, which may have been the fix. */
    void forget() {
        running.clear();
    }

    Verdict judge(Request request, long allowedNanos, long nowNanos) {
        if (running.isEmpty()) {
            return Verdict.RUN;
        }
        int alike = 0;
        for (SlowRead slow : running) {
            Request other = slow.request();
            if (other.service().equals(request.service()) && other.method().equals(request.method())) {
                if (Arrays.equals(other.argument(), request.argument())) {
                    return nowNanos - slow.sinceNanos() > allowedNanos ? Verdict.REFUSE : Verdict.WAIT;
                }
                alike++;
            }
        }
        return alike < MOST_OF_ONE_METHOD ? Verdict.RUN : Verdict.WAIT;
    }
}
