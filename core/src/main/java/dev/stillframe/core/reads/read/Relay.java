package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import org.jspecify.annotations.Nullable;

/** Work on its way to a node that is better placed to do it. With no work, it asks whether that node is still at it. */
public record Relay(long id, long allowedMicros, @Nullable Work work) implements LinkMessage {
    public static Relay read(Decoder in) {
        return new Relay(in.i64(), in.varint(), in.bool() ? Work.read(in) : null);
    }

    /** Asks whether a node is ready for work. If so, it answers as if this work went on. */
    static Relay probe(long id) {
        return new Relay(id, 1, null);
    }

    boolean isProbe() {
        return work == null && allowedMicros > 0;
    }

    @Override
    public Tag tag() {
        return Tag.RELAY;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).varint(allowedMicros).bool(work != null);
        if (work != null) {
            Work.write(work, out);
        }
    }
}
