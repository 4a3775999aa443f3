package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * The receiver's group has certified the handling of a channel's messages up to each of two, by a stamp.
 *
 * @param last the one that it handled last
 * @param endOfRun the same, or if a message has come again, the last of that one's run. A sender on old disks may have only this
 */
public record Delivered(Channel channel, MessageName last, MessageName endOfRun, long stamp) implements LinkMessage {
    public static Delivered read(Decoder in) {
        Channel channel = Channel.read(in);
        MessageName last = MessageName.read(in);
        return new Delivered(channel, last, in.bool() ? MessageName.read(in) : last, in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.DELIVERED;
    }

    @Override
    public void write(Encoder out) {
        boolean differ = !endOfRun.equals(last);
        last.write(channel.write(out)).bool(differ);
        (differ ? endOfRun.write(out) : out).i64(stamp);
    }
}
