package dev.stillframe.core.reads.feed;

/**
 * Whether a node that is no reader should follow one group. It does while it reads enough of its rows to pay for the feed,
 * so what reaches such a node is bounded by its own reads, however large the cluster.
 */
final class Interest {
    private static final long LEAST_READS = 16;
    private static final long TRIAL_MICROS = 4_000_000;
    private static final long FIRST_PAUSE_MICROS = 4_000_000;
    private static final long LAST_PAUSE_MICROS = 64_000_000;

    // What a block costs to send and apply, in the fetches of single rows that would cost as much.
    private static final long READS_PER_BLOCK = 2;
    private static final long BYTES_PER_READ = 512;

    private boolean following;
    private long credit;
    private long judgeAt;
    private long pauseMicros = FIRST_PAUSE_MICROS;

    void applied(long blockBytes) {
        credit -= READS_PER_BLOCK + blockBytes / BYTES_PER_READ;
    }

    /** Takes the reads since it was last called. */
    boolean follows(long reads, long now) {
        credit += reads;
        if (now < judgeAt) {
            return following;
        }
        if (following) {
            following = credit > 0;
            judgeAt = now + (following ? TRIAL_MICROS : pauseMicros);
            pauseMicros = following ? FIRST_PAUSE_MICROS : Math.min(2 * pauseMicros, LAST_PAUSE_MICROS);
        } else if (reads >= LEAST_READS) {
            following = true;
            judgeAt = now + TRIAL_MICROS;
        }
        credit = 0;
        return following;
    }
}
