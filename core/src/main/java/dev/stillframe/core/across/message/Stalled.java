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
public record Stalled(Channel channel, long sequence, String cause, long wantedAfter) implements LinkMessage {
    /** Begins the cause of a message that an operator has skipped, and that can neither run nor be kept. */
    public static final String SKIP_STOPPED = "no memory is left to keep skipped messages";

    public static Stalled read(Decoder in) {
        return new Stalled(Channel.read(in), in.varint(), in.string(), in.varint());
    }

    @Override
    public Tag tag() {
        return Tag.STALLED;
    }

    @Override
    public void write(Encoder out) {
        channel.write(out).varint(sequence).string(cause).varint(wantedAfter);
    }
}
