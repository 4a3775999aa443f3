package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;

/**
 * The record of an inner node, which stands in that node for each child that nobody has asked for. Most nodes that are loaded are
 * needed for one child, and objects for all the others would take three times the heap, and most of the collector's time.
 */
final class StoredChildren extends Subtree {
    private final byte[] record;
    private final PageFile[] files;

    /** Where each child's reference starts. */
    private final int[] starts;

    /** @param in at the first reference */
    StoredChildren(Decoder in, int count, PageFile[] files) {
        super(null);
        this.record = in.buffer();
        this.files = files;
        this.starts = new int[count];
        for (int i = 0; i < count; i++) {
            starts[i] = in.position();
            PageRecord.skipReference(in);
        }
    }

    Subtree child(int index) {
        return PageRecord.readReference(referenceOf(index), files);
    }

    long bytesOf(int index) {
        Decoder in = referenceOf(index);
        in.skip(1);
        return in.varint();
    }

    void writeHashOf(int index, Encoder out) {
        Decoder in = referenceOf(index);
        in.skip(1);
        var _ = in.varint();
        out.raw(record, in.position(), Sha256.BYTES);
    }

    @Override
    int handleBytes() {
        return (OVERHEAD_BYTES + record.length) / starts.length + Long.BYTES;
    }

    private Decoder referenceOf(int index) {
        return new Decoder(record, starts[index], record.length - starts[index]);
    }
}
