package dev.stillframe.core.codec;

/** The {@link FlatReader.Body} of a nest of records, which {@link FlatShapeGenerator} makes. */
abstract class FlatShape implements FlatReader.Body {
    @Override
    public abstract Object read(byte[] bytes, int start, int length, int depth);

    /** The first byte of the value of the field that starts here, if it has this tag. Otherwise, as an unsigned number, more than a byte. */
    static int headAt(byte[] bytes, int at, int tag) {
        return Fields.headAt(bytes, at) - (tag << Byte.SIZE);
    }
}
