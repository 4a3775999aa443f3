package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that one block added to one {@link Shelf}, as one row. So the tree is written once for all of them.
 *
 * <pre>
 * time (8 bytes) | count | each id (12) | group | height | stamp (8) | each: for a key two hashes (4, 4), reads, reply
 * </pre>
 *
 * The time is the running time at which keys were stored, or the stamp at which the last of some attempts expires.
 */
final class Bundle {
    /** What a row takes of the tree beside its key and value, and what a receipt takes of a {@link ReceiptIndex}. */
    private static final int ROW_BYTES = 100;

    private static final int INDEXED_BYTES = 14;

    private Bundle() {}

    /** All the receipts are of one block. */
    static byte[] of(SequencedMap<ReceiptId, Receipt> receipts, boolean keyed, long time) {
        Encoder out = new Encoder(64 + 32 * receipts.size()).i64(time).list(receipts.keySet(), ReceiptId::write);
        Receipt first = receipts.firstEntry().getValue();
        out.varint(first.group()).varint(first.height()).i64(first.stamp());
        var replies = new ReplyShapes.Writer();
        for (Receipt receipt : receipts.values()) {
            if (keyed) {
                out.i32((int) receipt.typed()).i32((int) receipt.understood());
            }
            ReadFrame.writeOptional(receipt.reads(), out);
            replies.write(receipt.result(), out);
        }
        return out.toBytes();
    }

    static long timeOf(byte[] bundle) {
        return new Decoder(bundle).i64();
    }

    static byte[] withTime(byte[] bundle, long time) {
        return new Encoder(bundle.length)
                .i64(time)
                .raw(bundle, Long.BYTES, bundle.length - Long.BYTES)
                .toBytes();
    }

    /** What counts against the limit on idempotency keys. */
    static long heapBytes(byte[] key, byte[] bundle) {
        return ROW_BYTES
                + key.length
                + HeapBytes.of(bundle.length)
                + (long) INDEXED_BYTES * ids(bundle).count();
    }

    static void forEachId(byte[] bundle, LongConsumer high) {
        Decoder in = ids(bundle);
        for (int left = in.count(); left > 0; left--) {
            high.accept(ReceiptId.read(in).high());
        }
    }

    static @Nullable Receipt find(byte[] bundle, boolean keyed, ReceiptId id) {
        Decoder in = ids(bundle);
        int index = -1;
        for (int i = 0, count = in.count(); i < count; i++) {
            index = ReceiptId.read(in).equals(id) ? i : index;
        }
        int group = in.below(Integer.MAX_VALUE);
        long height = in.varint();
        long stamp = in.i64();
        var replies = new ReplyShapes.Reader();
        Receipt receipt = null;
        for (int i = 0; i <= index; i++) {
            receipt = new Receipt(
                    keyed ? in.i32() : 0,
                    keyed ? in.i32() : 0,
                    group,
                    height,
                    stamp,
                    ReadFrame.readOptional(in),
                    replies.read(in));
        }
        return receipt;
    }

    private static Decoder ids(byte[] bundle) {
        return new Decoder(bundle, Long.BYTES, bundle.length - Long.BYTES);
    }
}
