package dev.stillframe.core.group.consensus;

/** Names a committed entry, such as a checkpoint's, from which the log can go on. */
public record LogPosition(long index, long term) {
    /** Before the first entry. */
    public static final LogPosition ORIGIN = new LogPosition(0, 0);
}
