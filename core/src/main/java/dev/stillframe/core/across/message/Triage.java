package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * What an operator asks of one group about its messages.
 *
 * @param name a failed message's id, or for {@code SKIP} a channel's name. Empty means every failed message
 */
public record Triage(Verb verb, String name) {
    /** What to do. */
    public enum Verb {
        LIST,
        RETRY,
        DROP,

        /** Lets the messages of a stalled queue fail, if they cannot run. */
        SKIP,

        /** Its name is a {@link TimerQuery}. */
        LIST_TIMERS,
        CANCEL_TIMERS
    }

    public static Triage read(Decoder in) {
        return new Triage(in.oneOf(Verb.values()), in.string());
    }

    public void write(Encoder out) {
        out.varint(verb.ordinal()).string(name);
    }
}
