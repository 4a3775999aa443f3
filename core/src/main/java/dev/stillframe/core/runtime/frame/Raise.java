package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * Asks a node to raise its number to a stamp, and to report it.
 *
 * @param era if there is one, the node is to ask that era's timekeepers instead, in a round that it may share among askers
 */
public record Raise(long question, long stamp, Era era) implements LinkMessage {
    public static Raise read(Decoder in) {
        return new Raise(in.i64(), in.i64(), in.bool() ? Era.read(in) : Era.NONE);
    }

    @Override
    public Tag tag() {
        return Tag.RAISE;
    }

    @Override
    public void write(Encoder out) {
        out.i64(question).i64(stamp).bool(era.exists());
        if (era.exists()) {
            era.write(out);
        }
    }
}
