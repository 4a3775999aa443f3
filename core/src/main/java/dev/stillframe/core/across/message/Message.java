package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** A letter in its channel, with the group and the stamp of the block that sent it. */
public record Message(Channel channel, long sequence, int fromGroup, long stamp, Letter letter) {
    public static Message read(Decoder in) {
        return new Message(Channel.read(in), in.varint(), in.below(Integer.MAX_VALUE), in.i64(), Letter.read(in));
    }

    /** The same message, whose sender may have moved since. */
    public Message nowIn(int group) {
        return group == fromGroup ? this : new Message(channel, sequence, group, stamp, letter);
    }

    public void write(Encoder out) {
        letter.write(channel.write(out).varint(sequence).varint(fromGroup).i64(stamp));
    }
}
