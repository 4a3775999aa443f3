package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.frame.Voucher;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Certified messages of one channel, for the receiver's leader. Each is an encoded {@link Message}.
 *
 * @param pruned the number of the last that the sender no longer keeps, for which the receiver must not wait
 * @param sent the number of the channel's last message
 * @param dropped whether their service has been dropped since they were sent
 * @param disowned a message that the receiver has acknowledged, and that the sender does not keep
 * @param voucher for the updates that sent them
 */
public record Deliver(
        List<byte[]> messages,
        long pruned,
        long sent,
        boolean dropped,
        @Nullable MessageName disowned,
        Voucher voucher) implements LinkMessage {
    public static Deliver read(Decoder in) {
        return new Deliver(
                in.list(Decoder::bytes),
                in.varint(),
                in.varint(),
                in.bool(),
                in.bool() ? MessageName.read(in) : null,
                Voucher.read(in));
    }

    public long bytes() {
        long bytes = 0;
        for (byte[] message : messages) {
            bytes += message.length;
        }
        return bytes;
    }

    @Override
    public Tag tag() {
        return Tag.DELIVER;
    }

    @Override
    public void write(Encoder out) {
        out.list(messages, (message, to) -> to.bytes(message))
                .varint(pruned)
                .varint(sent)
                .bool(dropped)
                .bool(disowned != null);
        if (disowned != null) {
            disowned.write(out);
        }
        voucher.write(out);
    }
}
