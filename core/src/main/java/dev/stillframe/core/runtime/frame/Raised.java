package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * The answer to a {@link Raise}: the least and the most that a majority of timekeepers reported. One timekeeper gives its
 * own number as both.
 *
 * @param run that of the node which answers
 * @param whole whether that node has made a round for the asker
 */
public record Raised(long question, long run, long least, long most, boolean whole) implements LinkMessage {
    public static Raised read(Decoder in) {
        return new Raised(in.i64(), in.i64(), in.i64(), in.i64(), in.bool());
    }

    @Override
    public Tag tag() {
        return Tag.RAISED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(question).i64(run).i64(least).i64(most).bool(whole);
    }
}
