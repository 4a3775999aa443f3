package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * The frames in which a group may have shown entries that it then lost with its majority.
 *
 * @param after the stamp of the last block that it kept
 */
public record LostTime(long after, long until) {
    boolean holds(long frame) {
        return frame > after && frame <= until;
    }

    static LostTime read(Decoder in) {
        return new LostTime(in.i64(), in.i64());
    }

    void write(Encoder out) {
        out.i64(after).i64(until);
    }
}
