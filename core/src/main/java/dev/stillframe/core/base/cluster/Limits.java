package dev.stillframe.core.base.cluster;

import java.util.Arrays;

/** A value for each {@link Limit}. Immutable. */
public final class Limits {
    public static final Limits DEFAULTS = new Limits(
            Arrays.stream(Limit.values()).mapToLong(Limit::defaultValue).toArray());

    public static final int MAX_JAR_BYTES = 16 << 20;

    private final long[] values;

    private Limits(long[] values) {
        this.values = values;
    }

    public Limits with(Limit limit, long value) {
        long[] changed = values.clone();
        changed[limit.ordinal()] = value;
        return new Limits(changed);
    }

    public long get(Limit limit) {
        return values[limit.ordinal()];
    }

    /** A limit that is set in milliseconds. */
    public long micros(Limit limit) {
        return get(limit) * 1000;
    }

    /** The most time that any update is given, whether or not its caller names a deadline. */
    public long longestDeadlineMicros() {
        return Math.max(micros(Limit.UPDATE_DEADLINE_MS), micros(Limit.MAX_DEADLINE_MS));
    }

    /** The limit and its setting, as a refusal names them. */
    public String describe(Limit limit) {
        return limit.key() + " = " + get(limit);
    }

    /** These limits for a node with this heap. A request's allocation may all be live, and the log is in memory. */
    public Limits within(long heapBytes) {
        return with(Limit.ALLOCATION_BYTES, Math.min(get(Limit.ALLOCATION_BYTES), heapBytes / 4))
                .with(
                        Limit.CHECKPOINT_BYTES,
                        Math.min(get(Limit.CHECKPOINT_BYTES), heapBytes / (heapBytes < 512 << 20 ? 64 : 20)));
    }
}
