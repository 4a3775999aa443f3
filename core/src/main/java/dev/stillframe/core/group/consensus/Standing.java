package dev.stillframe.core.group.consensus;

/** How far a replica's memory can be trusted, from least to most. Under one nonce it only rises. */
enum Standing {
    /** Its disk was found empty or damaged, and it has not joined since. */
    BLANK,
    /** Its disk looks whole, but may be an old copy. */
    RETURNED,
    /** It has claimed the {@linkplain Batons baton} of a clean stop, and so is as good as a replica that was paused. */
    RESUMED,
    /** It holds the log up to a committed entry that was made after its start, so it has forgotten nothing that counts. */
    JOINED;

    static final Standing[] ALL = values();

    /** Whether it counts toward a bare majority. */
    boolean remembers() {
        return this == RESUMED || this == JOINED;
    }
}
