package dev.stillframe.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of an {@link IndexRange}.
 *
 * @param next what {@link IndexRange#after} takes to go on, or null if no row follows. It holds the last row's keys, and does not hide them
 */
public record IndexPage<K, V>(
        List<Row<K, V>> rows, @Nullable String next) {}
