package dev.stillframe.core.runtime.time;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A leader's question about a peer's wall clock, or the answer.
 *
 * @param question what the answer repeats, so that the asker can time the round trip
 */
public record WallReading(boolean asking, long question, long wallMicros) implements LinkMessage {
    public static WallReading read(Decoder in) {
        return new WallReading(in.bool(), in.i64(), in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.WALL_READING;
    }

    @Override
    public void write(Encoder out) {
        out.bool(asking).i64(question).i64(wallMicros);
    }
}
