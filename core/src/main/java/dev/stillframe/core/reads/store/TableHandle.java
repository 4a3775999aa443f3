package dev.stillframe.core.reads.store;

/**
 * One thread's short way to one table of one group, for lookups by {@link dev.stillframe.core.codec.KeyWord}. It holds what a lookup needs
 * of the table's hash index, which would otherwise lie at the end of four pointers.
 *
 * <p>The rule: an index that has once served a frame serves it until the index is dropped.
 */
public final class TableHandle {
    private final int group;
    private final long id;

    // Of the table's hash index when it was last opened.
    long address;
    int buckets;
    boolean hasPointers;
    boolean partial;
    private long firstFrame;
    private long lastFrame = -1;
    private int drops;

    public TableHandle(int group, long id) {
        this.group = group;
        this.id = id;
    }

    public int group() {
        return group;
    }

    /** What its keys start with. */
    public long id() {
        return id;
    }

    /** {@code drops} is what {@link Cells#drops} is now. */
    boolean serves(long frame, int dropsNow) {
        return frame <= lastFrame && frame >= firstFrame && drops == dropsNow;
    }

    /** {@code dropsBefore} was taken before the index was seen to serve these frames. */
    void open(long first, long last, int dropsBefore) {
        firstFrame = first;
        lastFrame = last;
        drops = dropsBefore;
    }

    long homeOf(long keyWord) {
        return address + (long) HashIndex.homeAmong(buckets, keyWord) * Bucket.BYTES;
    }
}
