package dev.stillframe.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some rows of an {@link Index}, in the order of its key. Rows with equal keys are in the order of the table's. */
public final class IndexRange<K, V> {
    /** Which keys of the index it holds. */
    public sealed interface Keys {}

    /** From {@link Index#at}. */
    public record At(Object key) implements Keys {}

    /** From {@link Index#between}. */
    public record Between(@Nullable Object from, @Nullable Object to) implements Keys {}

    /** From {@link Index#withPrefix}. */
    public record Prefix(List<Object> components) implements Keys {}

    private final Index<?, K, V> index;
    private final Keys keys;
    private final boolean backward;
    private final @Nullable String cursor;

    IndexRange(Index<?, K, V> index, Keys keys) {
        this(index, keys, false, null);
    }

    private IndexRange(Index<?, K, V> index, Keys keys, boolean backward, @Nullable String cursor) {
        this.index = index;
        this.keys = keys;
        this.backward = backward;
        this.cursor = cursor;
    }

    /** The same rows, highest key first. */
    public IndexRange<K, V> backward() {
        return new IndexRange<>(index, keys, true, cursor);
    }

    /** Its rows that follow a page with this {@link IndexPage#next}, or all of them if that is null. */
    public IndexRange<K, V> after(@Nullable String next) {
        return new IndexRange<>(index, keys, backward, next);
    }

    public Index<?, K, V> index() {
        return index;
    }

    public Keys keys() {
        return keys;
    }

    public boolean isBackward() {
        return backward;
    }

    public @Nullable String cursor() {
        return cursor;
    }

    @Override
    public String toString() {
        return "a range of " + index;
    }
}
