package dev.stillframe.core.block;

import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import dev.stillframe.core.wire.MalformedException;
import java.util.List;

/**
 * One log entry. Consensus's own entries have no bytes, and count as blocks with nothing in them.
 *
 * @param proposedStamp what the leader asks for. The stamp is at least one more than the last block's
 * @param wallMicros the leader's wall clock at the proposed stamp
 * @param keyLifeMicros the running time after which this block forgets idempotency keys
 */
public record Block(int version, long proposedStamp, long wallMicros, long keyLifeMicros, List<Item> items) {
    private static final int VERSION = 2;

    public Block(long proposedStamp, long wallMicros, long keyLifeMicros, List<Item> items) {
        this(VERSION, proposedStamp, wallMicros, keyLifeMicros, items);
    }

    public static Block parse(byte[] payload) {
        if (payload.length == 0) {
            return new Block(0, 0, 0, Long.MAX_VALUE, List.of());
        }
        Decoder in = new Decoder(payload);
        int version = in.u8();
        if (version < 1 || version > VERSION) {
            throw new MalformedException("a block has format " + version + ", and this release reads " + VERSION);
        }
        return new Block(version, in.i64(), in.i64(), in.varint(), in.list(Item::read));
    }

    public boolean hasUpdates() {
        for (Item item : items) {
            if (item instanceof Item.Update) {
                return true;
            }
        }
        return false;
    }

    /** The payload of this block with these items, already encoded, in place of its own. */
    public byte[] payloadWith(int count, Encoder encodedItems) {
        return new Encoder(32 + encodedItems.size())
                .u8(VERSION)
                .i64(proposedStamp)
                .i64(wallMicros)
                .varint(keyLifeMicros)
                .varint(count)
                .raw(encodedItems.buffer(), 0, encodedItems.size())
                .toBytes();
    }
}
