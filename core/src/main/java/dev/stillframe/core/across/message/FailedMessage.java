package dev.stillframe.core.across.message;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.runtime.call.Failure;

/**
 * A message that failed with no callback to tell. It is kept until it is retried or dropped.
 *
 * @param stamp that of the block in which it failed
 * @param keeper the shard that it lies and moves with, which is its receiver, or else a group's {@link Salvage#keeper}
 * @param toGroup where the receiver of a salvaged message was last known to lie
 */
public record FailedMessage(Message message, Failure failure, long stamp, String keeper, int toGroup) {
    public FailedMessage(Message message, Failure failure, long stamp) {
        this(message, failure, stamp, message.channel().to(), Topology.NO_GROUP);
    }

    public static FailedMessage read(byte[] row) {
        Decoder in = new Decoder(row);
        var kept = new FailedMessage(Message.read(in), Failure.read(in), in.i64());
        return Salvage.isKeeper(kept.keeper) && in.remaining() > 0
                ? new FailedMessage(
                        kept.message.addressedTo(in.string()),
                        kept.failure,
                        kept.stamp,
                        kept.keeper,
                        in.below(Integer.MAX_VALUE))
                : kept;
    }

    public FailedMessage with(Letter other) {
        return with(message.with(other));
    }

    FailedMessage with(Message other) {
        return new FailedMessage(other, failure, stamp, keeper, toGroup);
    }

    public boolean isSalvaged() {
        return !keeper.equals(message.channel().to());
    }

    /** What an operator calls it. */
    public String id() {
        return place() + ":" + message.sequence();
    }

    /** The channel under which it is filed. */
    Channel place() {
        return new Channel(message.channel().from(), keeper);
    }

    byte[] key() {
        return keyOf(place(), message.sequence());
    }

    byte[] toBytes() {
        Encoder out = new Encoder();
        message.addressedTo(keeper).write(out);
        failure.write(out);
        out.i64(stamp);
        return (isSalvaged() ? out.string(message.channel().to()).varint(toGroup) : out).toBytes();
    }

    /** A shard's rows lie together, and those of one sender in the order of sending. */
    static byte[] keyOf(Channel channel, long sequence) {
        return channel.reversed().write(PlatformRow.FAILED.key()).i64(sequence).toBytes();
    }
}
