package dev.stillframe.core.codec;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A list that a {@link ListCodec} has read or isolated. Meeting one again, that codec need not look inside. */
final class FrozenList extends AbstractList<@Nullable Object> implements RandomAccess {
    final ListCodec maker;
    private final @Nullable Object[] items;

    /** What a walk over the items found, or null before the first. */
    @Nullable
    Extent extent;

    /** An upper bound on the weight that {@link #extent} would have, if only that is known, or else 0. */
    int weightBound;

    record Extent(long weight, int levels) {}

    FrozenList(ListCodec maker, @Nullable Object[] items) {
        this.maker = maker;
        this.items = items;
    }

    @Override
    public @Nullable Object get(int index) {
        return items[Objects.checkIndex(index, items.length)];
    }

    @Override
    public int size() {
        return items.length;
    }

    @Override
    public @Nullable Object[] toArray() {
        return items.clone();
    }

    /** The items themselves, which the caller must not change. */
    @Nullable
    Object[] items() {
        return items;
    }
}
