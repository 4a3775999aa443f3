package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.message.MessageName;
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
 * @param run what the messages that it posts are {@link MessageName named} by
 */
public record Commands(
        int format, long proposedStamp, long wallMicros, long keyLifeMicros, long run, List<Item> items) {

    public static Commands read(Decoder in) {
        int format = in.below(Header.FORMAT + 1);
        return new Commands(
                format,
                in.i64(),
                in.i64(),
                in.varint(),
                format == 1 ? MessageName.NO_RUN : in.i64(),
                in.list(Item::read));
    }

    public Encoder write(Encoder out) {
        out.u8(format).i64(proposedStamp).i64(wallMicros).varint(keyLifeMicros);
        return (format == 1 ? out : out.i64(run)).list(items, Item::write);
    }

    public List<Item.Update> updates() {
        return items.stream()
                .filter(Item.Update.class::isInstance)
                .map(Item.Update.class::cast)
                .toList();
    }
}
