package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.runtime.call.Failure;

/**
 * A message that failed with no callback to tell. It is a row of its receiver's group until it is retried or dropped.
 *
 * @param stamp that of the block in which it failed
 */
public record FailedMessage(Message message, Failure failure, long stamp) {
    public static FailedMessage read(byte[] row) {
        Decoder in = new Decoder(row);
        return new FailedMessage(Message.read(in), Failure.read(in), in.i64());
    }

    public FailedMessage with(Letter other) {
        return new FailedMessage(message.with(other), failure, stamp);
    }

    /** What an operator calls it. */
    public String id() {
        return message.channel() + ":" + message.sequence();
    }

    byte[] key() {
        return keyOf(message.channel(), message.sequence());
    }

    byte[] toBytes() {
        Encoder out = new Encoder();
        message.write(out);
        failure.write(out);
        return out.i64(stamp).toBytes();
    }

    /** A shard's rows lie together, and those of one sender in the order of sending. */
    static byte[] keyOf(Channel channel, long sequence) {
        return channel.reversed()
                .write(StateKeys.Space.FAILED.key())
                .i64(sequence)
                .toBytes();
    }
}
