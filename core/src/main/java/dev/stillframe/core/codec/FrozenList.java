package dev.stillframe.core.codec;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A list that a {@link ListCodec} has read or isolated. Meeting one again, that codec need not look inside. */
final class FrozenList extends AbstractList<@Nullable Object> implements RandomAccess {
    final ListCodec maker;
    /** Null until they are first needed, if it has {@link #numbers}. Many a list only passes from a row to JSON. */
    private @Nullable Object @Nullable [] items;

    /** Its items unboxed, if a read has decoded them so. Such a list stays on its thread. */
    final int @Nullable [] numbers;

    /** What a walk over the items found, or null before the first. */
    @Nullable
    Extent extent;

    /** An upper bound on the weight that {@link #extent} would have, if only that is known, or else 0. */
    int weightBound;

    record Extent(long weight, int levels) {}

    FrozenList(ListCodec maker, @Nullable Object[] items) {
        this.maker = maker;
        this.items = items;
        this.numbers = null;
    }

    FrozenList(ListCodec maker, int[] numbers) {
        this.maker = maker;
        this.numbers = numbers;
    }

    @Override
    public @Nullable Object get(int index) {
        @Nullable Object[] all = items();
        return all[Objects.checkIndex(index, all.length)];
    }

    @Override
    public int size() {
        return numbers != null ? numbers.length : items().length;
    }

    @Override
    public @Nullable Object[] toArray() {
        return items().clone();
    }

    /** The items themselves, which the caller must not change. */
    @Nullable
    Object[] items() {
        @Nullable Object[] known = items;
        return known != null ? known : box(Objects.requireNonNull(numbers));
    }

    private @Nullable Object[] box(int[] unboxed) {
        @Nullable Object[] boxes = new Object[unboxed.length];
        for (int i = 0; i < boxes.length; i++) {
            boxes[i] = unboxed[i];
        }
        items = boxes;
        return boxes;
    }
}
