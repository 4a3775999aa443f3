package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * Tells a sender why the first of its messages cannot be handled now.
 *
 * @param wantedAfter if not 0, the receiver wants to see the messages after this number, though it is not their turn
 */
public record Stalled(Channel channel, long sequence, String cause, long wantedAfter, Need need)
        implements LinkMessage {
    /** Begins the cause of a message that an operator has skipped, and that can neither run nor be kept. */
    public static final String SKIP_STOPPED = "no memory is left to keep skipped messages";

    /**
     * @param room whether the handler waits for room in its group's queues
     * @param stamp when the message was sent, if it may go beyond that room to end a jam, and else 0
     */
    public record Need(boolean room, long stamp) {
        public static final Need NONE = new Need(false, 0);
    }

    public static Stalled read(Decoder in) {
        return new Stalled(Channel.read(in), in.varint(), in.string(), in.varint(), new Need(in.bool(), in.varint()));
    }

    @Override
    public Tag tag() {
        return Tag.STALLED;
    }

    @Override
    public void write(Encoder out) {
        channel.write(out).varint(sequence).string(cause).varint(wantedAfter);
        out.bool(need.room()).varint(need.stamp());
    }
}
