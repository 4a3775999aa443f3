package dev.stillframe.core.updates.lead;

/**
 * About what each end user's idempotency keys, or their bars, take in a group, as far as this leader added them. Its size is fixed, so
 * users may share a counter, and a key counts for up to a quarter longer than it lasts. It belongs to whoever has the jobs.
 */
public final class UserKeyBytes {
    private static final int COUNTER_BITS = 12;
    private static final int PERIODS = 4;

    private final long periodMicros;
    private final long salt;

    /** The counters of the present period and of those before it, in a ring. One is empty until a user adds to it. */
    private final long[][] counters = new long[PERIODS + 1][0];

    private long period;

    /** {@code now} also salts the choice of counters, so that nobody can pick a subject that shares another's. */
    public UserKeyBytes(long lifetimeMicros, long now) {
        this.periodMicros = Math.ceilDiv(lifetimeMicros, PERIODS);
        this.salt = now;
        this.period = Math.floorDiv(now, periodMicros);
    }

    public void add(String user, long bytes, long now) {
        advance(now);
        int present = Math.floorMod(period, counters.length);
        if (counters[present].length == 0) {
            counters[present] = new long[1 << COUNTER_BITS];
        }
        counters[present][counterOf(user)] += bytes;
    }

    public long heldBy(String user, long now) {
        advance(now);
        int counter = counterOf(user);
        long bytes = 0;
        for (long[] ofPeriod : counters) {
            bytes += ofPeriod.length == 0 ? 0 : ofPeriod[counter];
        }
        return bytes;
    }

    private void advance(long now) {
        long present = Math.floorDiv(now, periodMicros);
        period = Math.max(period, present - counters.length);
        while (period < present) {
            period++;
            counters[Math.floorMod(period, counters.length)] = new long[0];
        }
    }

    private int counterOf(String user) {
        long hash = salt;
        for (int i = 0; i < user.length(); i++) {
            hash = (Long.rotateLeft(hash, 29) ^ user.charAt(i)) * 0x9E3779B97F4A7C15L;
        }
        return (int) (hash >>> (Long.SIZE - COUNTER_BITS));
    }
}
