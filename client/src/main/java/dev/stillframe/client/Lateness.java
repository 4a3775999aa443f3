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

    private static final int MOST_DOUBLINGS = 3;

    private final long latestArrivalMs;
    private final int spoiltBefore;
    private long arrivalMs = Long.MAX_VALUE;
    private long behindSinceMs = Long.MAX_VALUE;
    private long freshUntilMs = Long.MAX_VALUE;
    private long lapsedAtMs = Long.MAX_VALUE;

    /** @param spoiltBefore how many streams in a row {@linkplain #isSpoilt were spoilt} before this one */
    Lateness(long askedAtMs, int requestBytes, int spoiltBefore) {
        this.spoiltBefore = spoiltBefore;
        this.latestArrivalMs = askedAtMs + REQUEST_MS + requestBytes / Call.SLOWEST_BYTES_PER_MS;
    }

    /** Hears an event, and returns the time here at which it was sent. */
    long hear(long sentMs, long nowMs) {
        arrivalMs = Math.min(arrivalMs, nowMs - sentMs);
        behindSinceMs = nowMs - sentMs - arrivalMs > BEHIND_MS ? Math.min(behindSinceMs, nowMs) : Long.MAX_VALUE;
        return Math.min(arrivalMs, latestArrivalMs) + sentMs;
    }

    /** Hears until when an event keeps the answers fresh. */
    void renew(long untilMs, long nowMs) {
        if (Math.min(freshUntilMs, untilMs) <= nowMs) {
            lapsedAtMs = Math.min(lapsedAtMs, nowMs);
        }
        freshUntilMs = untilMs;
    }

    /** Whether a late request counts against every event, and the answers have gone stale. Only a new stream mends that. */
    boolean isSpoilt() {
        return arrivalMs != Long.MAX_VALUE && arrivalMs > latestArrivalMs && lapsedAtMs != Long.MAX_VALUE;
    }

    /** Each spoilt stream is kept for longer than the last, since the link may always be that slow. */
    boolean callsForNewStream(long nowMs, long silenceMs) {
        return behindSinceMs < nowMs - silenceMs
                || (isSpoilt() && lapsedAtMs < nowMs - (silenceMs << Math.min(spoiltBefore, MOST_DOUBLINGS)));
    }
}
