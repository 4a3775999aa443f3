package dev.stillframe.core.runtime.health;

/** How long a process's own thread has stood still in the last second or two. That says nothing of its links. */
final class Stalls {
    private static final long WINDOW_MICROS = 1_000_000;

    private long dueAt = Long.MAX_VALUE;
    private long windowEndsAt;

    /** A process that has just started gets pings that have waited for its links to open. */
    private long longest = WINDOW_MICROS;

    private long longestBefore;

    /** The sums of the stalls' squares, since a stall that is twice as long is also met twice as often. */
    private long squares;

    private long squaresBefore;

    /** How much of the present round's stall is in those. */
    private long counted;

    /** The thread will be back by this time, unless it stalls. */
    void expectBy(long atMicros) {
        dueAt = atMicros;
        counted = 0;
    }

    /** Call it whenever the thread is back. Returns the longest stall. */
    int micros(long now) {
        if (now >= windowEndsAt) {
            longestBefore = windowEndsAt == 0 || now < windowEndsAt + WINDOW_MICROS ? longest : 0;
            longest = 0;
            squaresBefore = now < windowEndsAt + WINDOW_MICROS ? squares : 0;
            squares = 0;
            windowEndsAt = now + WINDOW_MICROS;
        }
        long stall = Math.clamp(now - dueAt, 0, Ping.MOST_STALLED_MICROS);
        longest = Math.max(longest, stall);
        squares += stall * stall - counted * counted;
        counted = stall;
        return (int) Math.max(longest, longestBefore);
    }

    /** The length of the stall that a message meets, on average, as of the last {@link #micros}. */
    int usualMicros() {
        return (int) Math.min(Math.max(squares, squaresBefore) / WINDOW_MICROS, Math.max(longest, longestBefore));
    }
}
