package dev.stillframe.core.base.cluster;

/**
 * The most that each use may take of a budget of heap, beside the shares that a {@link Limit} sets. They add up to more than
 * the whole, since {@link Memory} also bounds their sum.
 */
public enum HeapShare {
    /** What all reads hold. */
    READS(20, 16),
    /** The rows and answers that the one running update has decoded. */
    RUNNING_UPDATE(20, 0),
    /** Updates that a node has taken from its clients. */
    OPEN_UPDATES(10, 0),
    /** Updates that wait at a leader. */
    JOBS(5, 4),
    /** Messages that have reached a leader. */
    INBOXES(3, 4),
    /** Rows that a leader has borrowed. Its oldest update may go beyond that. */
    BORROWED(3, 0),
    /** The loans that a leader has granted, and as much again for the requests that wait, and for the notes that it has yet to read. */
    LENT(4, 4),
    /** One update's loans, without their rows, at either end. */
    LOANS_OF_AN_UPDATE(20, 24),
    /** Pages that a leader has loaded for its updates, and as much again for its other work. */
    HELD_PAGES(2, 8),
    /** Releases that are loaded, and that the newest state does not run. */
    SPARE_CODE(5, 0),
    /** The catalogs that the groups may need at once, one for each belief about where the shards lie. */
    CATALOGS(25, 0),
    /** The same, once they are more than the groups can need. */
    OLD_CATALOGS(3, 2);

    private final int percent;
    private final long leastBytes;

    HeapShare(int percent, long leastMebibytes) {
        this.percent = percent;
        this.leastBytes = leastMebibytes << 20;
    }

    public long of(long budgetBytes) {
        return Math.max(leastBytes, budgetBytes / 100 * percent);
    }
}
