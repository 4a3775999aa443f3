package dev.stillframe.core.group.consensus;

import static dev.stillframe.core.group.log.Slice.readNumber;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** Names a committed entry, such as a checkpoint's, from which the log can go on. */
public record LogPosition(long index, long term) {
    /** Before the first entry. */
    public static final LogPosition ORIGIN = new LogPosition(0, 0);

    void write(Encoder out) {
        out.varint(index).varint(term);
    }

    static LogPosition read(Decoder in) {
        return new LogPosition(readNumber(in), readNumber(in));
    }
}
