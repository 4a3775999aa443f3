package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Header;
import java.util.List;

/**
 * What a block was asked to do. A leader sends this to the replicas that reproduce its outcome. A log entry of format 1
 * held only this, and every replica ran it.
 *
 * @param format that of the {@link Header} that running it makes
 * @param proposedStamp what the leader asks for. The stamp is at least one more than the last block's
 * @param wallMicros the leader's wall clock at the proposed stamp
 * @param keyLifeMicros the running time after which this block forgets idempotency keys
 */
public record Commands(int format, long proposedStamp, long wallMicros, long keyLifeMicros, List<Item> items) {
    /** An entry of consensus's own, which has no bytes, after a block of format 1. */
    static final Commands NONE = new Commands(1, 0, 0, Long.MAX_VALUE, List.of());

    public static Commands read(Decoder in) {
        return new Commands(in.below(Header.FORMAT + 1), in.i64(), in.i64(), in.varint(), in.list(Item::read));
    }

    public Encoder write(Encoder out) {
        return out.u8(format)
                .i64(proposedStamp)
                .i64(wallMicros)
                .varint(keyLifeMicros)
                .list(items, Item::write);
    }

    public List<Item.Update> updates() {
        return items.stream()
                .filter(Item.Update.class::isInstance)
                .map(Item.Update.class::cast)
                .toList();
    }
}
