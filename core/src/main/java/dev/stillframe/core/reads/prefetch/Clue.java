package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.codec.FieldPath;
import org.jspecify.annotations.Nullable;

/**
 * Where a part of a key comes from: a field of a call's argument, or of a row that was read before.
 *
 * @param row which of the call's rows, or null for its argument
 */
record Clue(@Nullable Slot row, FieldPath path) {}
