package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that one block added to one {@link ReceiptTable}, as one row. So the tree is written once for all of them.
 *
 * <pre>
 * time (8 bytes) | if salted: 0, salt (8) | count | each id (12) | group | height | stamp (8)
 *     | each: for a key its call (see {@link Fingerprints}), reads, reply
 * </pre>
 *
 * The time is the running time at which keys were stored, or the stamp at which the last of some attempts expires.
 *
 * <p>A <em>merged</em> batch has the keys of several blocks of one group, in the order of their heights. Its salt is 6, and each
 * receipt begins with how far its height is above the last. Unless that is 0, its salt (8) and the rise of its stamp follow.
 */
public final class ReceiptBatch {
    /** What a row takes of the tree beside its key and value, and what a receipt takes of a {@link ReceiptIndex}. */
    private static final int ROW_BYTES = 100;

    private static final int INDEXED_BYTES = 14;

    /** It stands where an unsalted bundle has its count, which is never zero. */
    private static final int SALTED = 0;

    /** In place of a salt. A block's own salts are odd, and tombstones have 2 and 4. */
    private static final long MERGED = 6;

    /** What the receipts of one block have in common. */
    private record Origin(long salt, int group, long height, long stamp) {
        static Origin of(Receipt receipt) {
            return new Origin(receipt.fingerprint().salt(), receipt.group(), receipt.height(), receipt.stamp());
        }

        Origin readNext(Decoder in) {
            long rise = in.varint();
            return rise == 0 ? this : new Origin(in.i64(), group, height + rise, stamp + in.varint());
        }

        void writeAfter(Origin last, Encoder out) {
            out.varint(height - last.height);
            if (!equals(last)) {
                if (group != last.group || height <= last.height || stamp < last.stamp) {
                    throw new IllegalArgumentException("the receipts of a batch are out of order");
                }
                out.i64(salt).varint(stamp - last.stamp);
            }
        }
    }

    private ReceiptBatch() {}

    /** The receipts are of one block, or else are salted keys of one group in the order of their heights. */
    public static byte[] of(SequencedMap<ReceiptId, Receipt> receipts, boolean keyed, long time) {
        Receipt first = receipts.firstEntry().getValue();
        Encoder out = new Encoder(96 + 40 * receipts.size()).i64(time);
        boolean merged = receipts.lastEntry().getValue().height() != first.height();
        if (first.fingerprint().salt() != Fingerprint.UNSALTED) {
            out.u8(SALTED).i64(merged ? MERGED : first.fingerprint().salt());
        }
        out.list(receipts.keySet(), ReceiptId::write);
        var last = new Origin(MERGED, first.group(), first.height() - (merged ? 1 : 0), first.stamp());
        out.varint(last.group()).varint(last.height()).i64(last.stamp());
        var calls = new Fingerprints.Writer();
        var replies = new ReplyShapes.Writer();
        for (Receipt receipt : receipts.values()) {
            if (merged) {
                Origin next = Origin.of(receipt);
                next.writeAfter(last, out);
                last = next;
            }
            if (keyed) {
                calls.write(receipt, out);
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

    /** What counts against the limit on idempotency keys. The index may still name the rows that a merged batch has replaced. */
    static long heapBytes(byte[] key, byte[] bundle) {
        long indexedBytes = (long) INDEXED_BYTES * countOf(bundle) * (saltOf(bundle) == MERGED ? 2 : 1);
        return ROW_BYTES + key.length + HeapBytes.of(bundle.length) + indexedBytes;
    }

    static int countOf(byte[] bundle) {
        return ids(bundle).count();
    }

    /** Whether it has the keys of updates that ran in one block, under that block's salt. */
    static boolean isMergeable(byte[] bundle) {
        return (saltOf(bundle) & 1) != 0;
    }

    static void forEachId(byte[] bundle, LongConsumer high) {
        Decoder in = ids(bundle);
        for (int left = in.count(); left > 0; left--) {
            high.accept(ReceiptId.read(in).high());
        }
    }

    static @Nullable Receipt find(byte[] bundle, boolean keyed, ReceiptId id) {
        Decoder in = ids(bundle);
        int count = in.count();
        int first = in.skip(count * ReceiptId.BYTES);
        ByteBuffer bytes = ByteBuffer.wrap(bundle);
        for (int index = count - 1; index >= 0; index--) {
            int at = first + index * ReceiptId.BYTES;
            if (bytes.getLong(at) == id.high() && bytes.getInt(at + Long.BYTES) == id.low()) {
                return receipts(in, saltOf(bundle), keyed, index, 1).getFirst();
            }
        }
        return null;
    }

    /** Those of a bundle of keys. */
    static List<Receipt> all(byte[] bundle) {
        Decoder in = ids(bundle);
        int count = in.count();
        in.skip(count * ReceiptId.BYTES);
        return receipts(in, saltOf(bundle), true, 0, count);
    }

    /** The same, by their ids. */
    static SequencedMap<ReceiptId, Receipt> byId(byte[] bundle) {
        Decoder in = ids(bundle);
        List<ReceiptId> ids = in.list(ReceiptId::read);
        Iterator<Receipt> receipts =
                receipts(in, saltOf(bundle), true, 0, ids.size()).iterator();
        SequencedMap<ReceiptId, Receipt> all = new LinkedHashMap<>();
        ids.forEach(id -> all.put(id, receipts.next()));
        return all;
    }

    static boolean isSalted(byte[] bundle) {
        return bundle[Long.BYTES] == SALTED;
    }

    /** Divides a bundle of keys into one for each part that a receipt is in. They keep their time. */
    static <P> SequencedMap<P, byte[]> divide(byte[] bundle, Function<Receipt, P> partOf) {
        SequencedMap<P, SequencedMap<ReceiptId, Receipt>> parts = new LinkedHashMap<>();
        byId(bundle)
                .forEach((id, receipt) -> parts.computeIfAbsent(partOf.apply(receipt), _ -> new LinkedHashMap<>())
                        .put(id, receipt));
        SequencedMap<P, byte[]> bundles = new LinkedHashMap<>();
        parts.forEach((part, own) -> bundles.put(part, parts.size() == 1 ? bundle : of(own, true, timeOf(bundle))));
        return bundles;
    }

    /** Some receipts, from a decoder that has passed the ids. A retry must not cost the decoding of all before its own. */
    private static List<Receipt> receipts(Decoder in, long salt, boolean keyed, int skipped, int count) {
        var origin = new Origin(salt, in.below(Integer.MAX_VALUE), in.varint(), in.i64());
        var calls = new Fingerprints.Reader();
        var replies = new ReplyShapes.Reader();
        for (int i = 0; i < skipped; i++) {
            origin = salt == MERGED ? origin.readNext(in) : origin;
            if (keyed) {
                calls.skip(origin.salt(), in);
            }
            var _ = ReadFrame.readOptional(in);
            replies.skip(in);
        }
        List<Receipt> receipts = new ArrayList<>(count);
        while (receipts.size() < count) {
            origin = salt == MERGED ? origin.readNext(in) : origin;
            Fingerprints.Call call = keyed ? calls.read(origin.salt(), in) : Fingerprints.Call.NONE;
            receipts.add(new Receipt(
                    call.fingerprint(),
                    call.shardKeyHash(),
                    origin.group(),
                    origin.height(),
                    origin.stamp(),
                    ReadFrame.readOptional(in),
                    replies.read(in)));
        }
        return receipts;
    }

    static long saltOf(byte[] bundle) {
        return isSalted(bundle) ? new Decoder(bundle, Long.BYTES + 1, Long.BYTES).i64() : Fingerprint.UNSALTED;
    }

    private static Decoder ids(byte[] bundle) {
        int start = isSalted(bundle) ? 2 * Long.BYTES + 1 : Long.BYTES;
        return new Decoder(bundle, start, bundle.length - start);
    }
}
