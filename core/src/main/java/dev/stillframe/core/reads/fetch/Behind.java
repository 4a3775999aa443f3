package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A replica cannot serve a frame: it trails, or else the frame is {@code tooOld} for its window.
 *
 * @param sealing whether it is in touch with a leader, so that its group is not down but will seal the frame soon
 * @param busy whether it could have served the frame, but has too much to do
 */
public record Behind(long id, boolean tooOld, boolean sealing, boolean busy) implements LinkMessage {
    public static Behind read(Decoder in) {
        return new Behind(in.i64(), in.bool(), in.bool(), in.bool());
    }

    @Override
    public Tag tag() {
        return Tag.BEHIND;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).bool(tooOld).bool(sealing).bool(busy);
    }
}
