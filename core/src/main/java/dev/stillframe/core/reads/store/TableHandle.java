package dev.stillframe.core.reads.store;

import org.jspecify.annotations.Nullable;

/** One thread's short way to one table of one group, for lookups by {@link dev.stillframe.core.codec.KeyWord}. */
public final class TableHandle {
    private final int group;
    private final long id;

    /** The table's hash index when it was last used. */
    @Nullable
    HashIndex hash;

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
}
