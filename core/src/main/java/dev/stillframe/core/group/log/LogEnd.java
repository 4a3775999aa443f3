package dev.stillframe.core.group.log;

/** How far the log is known to have been synced, which tells a log that has lost its end from one with a torn write. */
record LogEnd(long segment, long salt, long size) {
    /** Every log reaches it. */
    static final LogEnd START = new LogEnd(0, 0, 0);

    boolean isReachedBy(Segment.Contents last) {
        return last.number() > segment || (last.number() == segment && last.salt() == salt && last.size() >= size);
    }

    boolean isPassedBy(Segment.Contents last) {
        return isReachedBy(last) && (last.number() > segment || last.size() > size);
    }
}
