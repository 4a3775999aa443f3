package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import java.nio.charset.StandardCharsets;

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
        CANCEL_TIMERS,
        /** For these three, its name is a {@code CallQuery}. */
        LIST_CALLS,
        RETRY_CALLS,
        DROP_CALLS,
        LIST_ENDPOINTS,
        /** Its name is an {@code EndpointChange}. */
        CHANGE_ENDPOINT,
        /** From another group's leader, under cluster version 7. Its name is that group's {@code Endpoints}, in hex. */
        OFFER_ENDPOINTS
    }

    public static Triage read(Decoder in) {
        return new Triage(in.oneOf(Verb.values()), in.string());
    }

    /** Whether a reply says that nothing was left to take. Each begins with its count. */
    public static boolean tookNone(Response reply) {
        return reply instanceof Answer answer
                && new String(answer.json(), StandardCharsets.UTF_8).startsWith("{\"result\":0");
    }

    public boolean onlyLists() {
        return verb == Verb.LIST || verb == Verb.LIST_TIMERS || verb == Verb.LIST_CALLS || verb == Verb.LIST_ENDPOINTS;
    }

    /** Whether a second copy does what the first did, so that no count is lost with a reply. */
    public boolean isRepeatable() {
        return onlyLists() || verb == Verb.CHANGE_ENDPOINT || verb == Verb.OFFER_ENDPOINTS;
    }

    public void write(Encoder out) {
        out.varint(verb.ordinal()).string(name);
    }
}
