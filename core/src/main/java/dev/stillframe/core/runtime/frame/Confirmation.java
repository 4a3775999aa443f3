package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A leader's answer to an {@link Ask}: when that was sent, nothing above {@code stamp} was stored in the era. With no era, it says
 * that the leader's own group had sealed nothing above it.
 */
public record Confirmation(long question, long era, long stamp) implements LinkMessage {
    public static Confirmation read(Decoder in) {
        return new Confirmation(in.i64(), in.i64(), in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.CONFIRMATION;
    }

    @Override
    public void write(Encoder out) {
        out.i64(question).i64(era).i64(stamp);
    }
}
