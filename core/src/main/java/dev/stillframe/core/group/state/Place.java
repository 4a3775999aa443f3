package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * Where one {@link PageRecord} lies on this replica's disk. No hash covers it, so each replica has its own.
 *
 * @param span the record is in its newest file, and all records below it are in the span
 * @param storedBytes the length of the record and of all below it
 * @param height the tree had this node at that height, if not before
 */
record Place(FileSpan span, int offset, int length, long storedBytes, long height) {
    private static final int NUMBERS = 6;

    /** @param files in order, and with all that the place may name */
    static Place read(Decoder in, PageFile[] files) {
        long newest = in.varint();
        FileSpan span = FileSpan.of(files, newest - in.varint(), newest);
        int offset = in.below(Integer.MAX_VALUE);
        int length = in.below(Integer.MAX_VALUE);
        return new Place(span, offset, length, length + in.varint(), in.varint());
    }

    static void skip(Decoder in) {
        for (int i = 0; i < NUMBERS; i++) {
            var _ = in.varint();
        }
    }

    int end() {
        return offset + length;
    }

    void write(Encoder out) {
        long newest = span.newest().number;
        out.varint(newest).varint(newest - span.oldestNumber()).varint(offset).varint(length);
        out.varint(storedBytes - length).varint(height);
    }
}
