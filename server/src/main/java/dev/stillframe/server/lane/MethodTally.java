package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Code;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One method's part of {@link MethodStats}. */
public final class MethodTally {
    private static final Code[] CODES = Code.values();

    /** A flood of calls gives {@link SlowCalls} one in this time, and those that are slower still. */
    private static final long OFFER_NANOS = 1_000_000_000;

    private final String service;
    private final String method;
    private final LongAdder calls = new LongAdder();
    private final LongAdder nanos = new LongAdder();
    private final LongAdder[] failures =
            Stream.generate(LongAdder::new).limit(CODES.length).toArray(LongAdder[]::new);

    // Lanes that race for these only offer a call more.
    private volatile long slowestNanos;
    private volatile long slowestUntil;
    private volatile long overBudgetFrom;

    MethodTally(String service, String method, long sinceNanos) {
        this.service = service;
        this.method = method;
        this.slowestUntil = sinceNanos;
        this.overBudgetFrom = sinceNanos;
    }

    /** Returns whether the call may be worth keeping. {@code failure} is null if it succeeded. */
    boolean count(@Nullable Code failure, long tookNanos, long nowNanos) {
        calls.increment();
        if (failure != null) {
            failures[failure.ordinal()].increment();
        }
        if (failure == Code.OVERLOADED) {
            return false;
        }
        nanos.add(tookNanos);
        if (failure == Code.OVER_BUDGET) {
            boolean due = nowNanos - overBudgetFrom >= 0;
            overBudgetFrom = due ? nowNanos + OFFER_NANOS : overBudgetFrom;
            return due;
        }
        // A growing queue makes each call a little slower than the last.
        if (tookNanos <= slowestNanos + slowestNanos / 8 && nowNanos - slowestUntil < 0) {
            return false;
        }
        slowestNanos = tookNanos;
        slowestUntil = nowNanos + OFFER_NANOS;
        return true;
    }

    public String service() {
        return service;
    }

    public String method() {
        return method;
    }

    public long calls() {
        return calls.sum();
    }

    /** From arrival to reply, of the calls that were not refused as overloaded. */
    public long nanos() {
        return nanos.sum();
    }

    /** Without the zeros. */
    public Map<Code, Long> failures() {
        Map<Code, Long> counts = new EnumMap<>(Code.class);
        for (Code code : CODES) {
            long count = failures[code.ordinal()].sum();
            if (count > 0) {
                counts.put(code, count);
            }
        }
        return counts;
    }

    @Override
    public String toString() {
        return service + "." + method;
    }
}
