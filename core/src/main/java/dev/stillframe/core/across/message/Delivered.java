package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** The receiver's group has certified the handling of a channel's messages up to one, by a stamp. */
public record Delivered(Channel channel, MessageName name, long stamp) implements LinkMessage {
    public static Delivered read(Decoder in) {
        return new Delivered(Channel.read(in), MessageName.read(in), in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.DELIVERED;
    }

    @Override
    public void write(Encoder out) {
        name.write(channel.write(out)).i64(stamp);
    }
}
