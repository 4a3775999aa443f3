package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * One record type's passes, unrolled by {@link ShapeGenerator}. A loop over fields would make a virtual call for each and
 * box every number. Here each field's {@link Part} is a constant, so the JIT turns a nest of records into straight code.
 */
abstract class RecordShape extends Part {
    abstract long weighFields(Object record);

    /** Reads a body that ends at {@code end}. Its fields lie {@code inside} containers deep. */
    abstract Object readFields(Decoder in, int end, int inside);

    abstract void printFields(Object record, JsonOutput out);

    @Override
    final long quickWeight(@Nullable Object value) {
        return value == null ? Walk.LENGTH_BYTES : weighFields(value);
    }

    @Override
    final void print(@Nullable Object value, JsonOutput out) {
        if (value == null) {
            out.nothing();
        } else {
            out.write('{');
            printFields(value, out);
            out.write('}');
        }
    }
}
