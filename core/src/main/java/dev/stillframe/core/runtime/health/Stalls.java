package dev.stillframe.core.runtime.health;

/** The longest that a process's own thread has stood still in the last second or two. That says nothing of its links. */
final class Stalls {
    private static final long WINDOW_MICROS = 1_000_000;

    private long dueAt = Long.MAX_VALUE;
    private long windowEndsAt;

    /** A process that has just started gets pings that have waited for its links to open. */
    private long longest = WINDOW_MICROS;

    private long longestBefore;

    /** The thread will be back by this time, unless it stalls. */
    void expectBy(long atMicros) {
        dueAt = atMicros;
    }

    /** Call it whenever the thread is back. */
    int micros(long now) {
        if (now >= windowEndsAt) {
            longestBefore = windowEndsAt == 0 || now < windowEndsAt + WINDOW_MICROS ? longest : 0;
            longest = 0;
            windowEndsAt = now + WINDOW_MICROS;
        }
        longest = Math.max(longest, now - dueAt);
        return (int) Math.min(Math.max(longest, longestBefore), Ping.MOST_STALLED_MICROS);
    }
}
