package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The calls that are still keeping the threads of retired lanes, of which the host allows only a few. */
final class StalledCalls {
    static final long NOT_STALLED = -1;

    private record Stall(Lane lane, Request call, long since) {}

    private final List<Stall> stalls = new ArrayList<>();

    void add(Lane retired, long now) {
        dropEnded();
        Request call = retired.running();
        if (call != null) {
            stalls.add(new Stall(retired, call, now));
        }
    }

    /** For how long the very same call has been stalled. */
    long microsOf(Request request, long now) {
        if (stalls.isEmpty()) {
            return NOT_STALLED;
        }
        dropEnded();
        for (Stall stall : stalls) {
            if (stall.call().service().equals(request.service())
                    && stall.call().method().equals(request.method())
                    && Arrays.equals(stall.call().argument(), request.argument())) {
                return now - stall.since();
            }
        }
        return NOT_STALLED;
    }

    /** For when the code has changed, which may have been the fix. */
    void forget() {
        stalls.clear();
    }

    @SuppressWarnings("ReferenceEquality")
    private void dropEnded() {
        stalls.removeIf(stall -> stall.lane().running() != stall.call());
    }
}
