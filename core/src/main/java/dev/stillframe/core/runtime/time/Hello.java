package dev.stillframe.core.runtime.time;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A starting node's question about the time, or a running peer's answer.
 *
 * @param question what the answer repeats, so that the asker can time the round trip
 * @param clock the answer, or 0 in a question.
 */
public record Hello(long question, long clock) implements LinkMessage {
    public static Hello read(Decoder in) {
        return new Hello(in.i64(), in.i64());
    }

    public boolean asking() {
        return clock == 0;
    }

    @Override
    public Tag tag() {
        return Tag.HELLO;
    }

    @Override
    public void write(Encoder out) {
        out.i64(question).i64(clock);
    }
}
