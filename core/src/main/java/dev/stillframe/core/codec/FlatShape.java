package dev.stillframe.core.codec;

/** The {@link FlatReader.Body} of a nest of records, which {@link FlatShapeGenerator} makes. */
abstract class FlatShape implements FlatReader.Body {
    @Override
    public abstract Object read(byte[] bytes, int start, int length, int depth);

    /** The first byte of the value of the field that starts with a word, if it has this tag. Otherwise, unsigned, it is more than a byte. */
    static int headIn(long word, int tag) {
        return (int) (word >>> Integer.SIZE) - (tag << Byte.SIZE);
    }

    /** The number in such a field, whose first byte says that it has one to four bytes. */
    static int numberIn(long word, int head) {
        return (int) word >> (Integer.SIZE + Byte.SIZE - Byte.SIZE * head);
    }

    /** The same for one to eight bytes, which start here. */
    static long numberAt(byte[] bytes, int at, int head) {
        return FlatReader.wordAt(bytes, at) >> (Long.SIZE + Byte.SIZE - Byte.SIZE * head);
    }

    /** Like {@link #headIn}, for a length that takes two bytes. It is negative for one that takes more. */
    static int longHeadIn(long word) {
        return ((int) word >> 24) << 7 | ((int) (word >>> Integer.SIZE) & 0x7F);
    }
}
