package dev.stillframe.core.runtime.frame;

/** The least value that a reading has had lately: over one period at least, and about two at most. */
final class RecentLeast {
    private final long periodMicros;
    private long periodBeganAt;
    private long before;
    private long current;
    private long last;

    RecentLeast(long periodMicros, long value, long nowMicros) {
        this.periodMicros = periodMicros;
        restart(value, nowMicros);
    }

    void restart(long value, long nowMicros) {
        periodBeganAt = nowMicros;
        before = value;
        current = value;
        last = value;
    }

    void add(long value, long nowMicros) {
        if (nowMicros - periodBeganAt >= periodMicros) {
            periodBeganAt = nowMicros;
            before = current;
            current = last;
        }
        current = Math.min(current, value);
        last = value;
    }

    long get() {
        return Math.min(before, current);
    }
}
