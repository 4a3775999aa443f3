package dev.stillframe.core.reads.store;

/**
 * Where a node keeps results. Clients' answers are long and soon outdated, so in one ring they would push out the short results of
 * called methods, which hold for far longer.
 */
public record ResultRings(ResultRing values, ResultRing answers) {
    private static final long MOST_BYTES = 544 << 20;

    // How many bytes of entries each has for a byte of its index.
    private static final int VALUE_BYTES_PER_INDEX_BYTE = 16;
    private static final int ANSWER_BYTES_PER_INDEX_BYTE = 64;

    /** They have no room until they are given a {@link #limit}, and neither has more than a quarter of so many bytes. */
    public ResultRings(long storeBytes) {
        this(
                new ResultRing(storeBytes, VALUE_BYTES_PER_INDEX_BYTE),
                new ResultRing(storeBytes, ANSWER_BYTES_PER_INDEX_BYTE));
    }

    /** Values may take three quarters, and answers whatever those have not taken. */
    public void limit(long bytes) {
        long both = Math.min(bytes, MOST_BYTES);
        values.limit(both - both / 4);
        answers.limit(both - values.usedBytes());
    }

    public long usedBytes() {
        return values.usedBytes() + answers.usedBytes();
    }
}
