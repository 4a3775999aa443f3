package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * One record type's passes, unrolled by {@link ShapeGenerator}. A loop over fields would make a virtual call for each and
 * box every number. Here each field's {@link Part} is a constant, so the JIT turns a nest of records into straight code.
 * No helper may lie between one record and the next, since the JIT inlines a method into itself only once.
 */
abstract class RecordShape extends Part {

    /** Reads a body that ends at {@code end}. Its fields lie {@code inside} containers deep. */
    abstract Object readFields(Decoder in, int end, int inside);

    abstract void writeFields(Object record, Encoder out);

    abstract void printFields(Object record, JsonOutput out);
}
