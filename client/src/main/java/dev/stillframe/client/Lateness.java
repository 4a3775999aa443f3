package dev.stillframe.client;

/**
 * Tells how long a stream's events have waited in buffers and proxies. Each says when it was sent, counted from the request's arrival
 * at the node. The quickest so far shows when that was here.
 */
final class Lateness {
    /** The most of a round trip that is put down to the request. Any more counts against the events. */
    private static final long REQUEST_MS = 1_000;

    /** A stream whose events are all this much slower than its quickest is behind. */
    private static final long BEHIND_MS = 500;

    private final long latestArrivalMs;
    private long arrivalMs = Long.MAX_VALUE;
    private long behindSinceMs = Long.MAX_VALUE;

    Lateness(long askedAtMs, int requestBytes) {
        this.latestArrivalMs = askedAtMs + REQUEST_MS + requestBytes / Call.SLOWEST_BYTES_PER_MS;
    }

    /** Hears an event, and returns the time here at which it was sent. */
    long hear(long sentMs, long nowMs) {
        arrivalMs = Math.min(arrivalMs, nowMs - sentMs);
        behindSinceMs = nowMs - sentMs - arrivalMs > BEHIND_MS ? Math.min(behindSinceMs, nowMs) : Long.MAX_VALUE;
        return Math.min(arrivalMs, latestArrivalMs) + sentMs;
    }

    boolean hasBeenBehindSince(long timeMs) {
        return behindSinceMs < timeMs;
    }
}
