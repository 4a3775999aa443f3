package dev.stillframe.core.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** When a node's failed replicas start again. Recovery is dear, so one that keeps failing waits ever longer. */
final class Relaunches {
    private static final long FIRST_PAUSE_MICROS = 1_000_000;
    /** A life that lasts this long clears the record. */
    private static final long LONGEST_PAUSE_MICROS = 64_000_000;

    private static final long DISK_PAUSE_MICROS = 4_000_000;

    private record Pause(long micros, long endsAt) {}

    private final Map<Integer, Pause> pauses = new HashMap<>();
    private boolean stopped;

    /** Returns how long the seat now pauses. A disk may be freed or mended at any moment, so it is tried again as soon as that is cheap. */
    long failed(int seat, Throwable failure, long startedAt, long now) {
        Pause last = pauses.get(seat);
        long longest = failure instanceof IOException || failure instanceof UncheckedIOException
                ? Math.max(DISK_PAUSE_MICROS, now - startedAt)
                : LONGEST_PAUSE_MICROS;
        long micros = last == null || now - startedAt >= LONGEST_PAUSE_MICROS
                ? FIRST_PAUSE_MICROS
                : Math.min(2 * last.micros(), longest);
        pauses.put(seat, new Pause(micros, now + micros));
        return micros;
    }

    /** The node is on its way down. */
    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    boolean hasFailed(int seat) {
        return pauses.containsKey(seat);
    }

    long dueAt(int seat) {
        Pause pause = pauses.get(seat);
        return stopped ? Long.MAX_VALUE : pause == null ? 0 : pause.endsAt();
    }
}
