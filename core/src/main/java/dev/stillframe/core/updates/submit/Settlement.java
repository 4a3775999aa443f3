package dev.stillframe.core.updates.submit;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.block.Tombstone;
import java.nio.charset.StandardCharsets;

/** What a client is told when it settles a call: the call's own reply, that it has not run, that it cannot be settled, or to ask again. */
public final class Settlement {
    /** No try of the call has run, and none can. */
    public static final Answer NOT_RUN = new Answer("{\"ran\":false}".getBytes(StandardCharsets.UTF_8));

    /** Ends a {@link Recall} once every group has barred the call. */
    static final Failure BARRED_EVERYWHERE = new Failure(Code.NOT_FOUND, "no reply to this call has been found");

    /**
     * Clients would retry {@code outcome_unknown} until their deadline. No update is refused in these words, so none takes them for
     * the call's outcome.
     */
    private static final Failure FORGOTTEN =
            new Failure(Code.BAD_REQUEST, "the outcome stays unknown: " + Tombstone.FORGOTTEN.message());

    private Settlement() {}

    /** A final refusal that is not from a receipt could be taken for the call's outcome, so it becomes {@code unavailable}. */
    static Response replyTo(Response response) {
        return switch (response) {
            case Answer answer -> answer.json().length == 0 ? NOT_RUN : answer;
            case Failure failure when failure.position() != null -> failure;
            case Failure failure when failure.equals(BARRED_EVERYWHERE) -> NOT_RUN;
            case Failure failure when failure.equals(Tombstone.FORGOTTEN) -> FORGOTTEN;
            case Failure failure ->
                switch (failure.code()) {
                    case OVERLOADED, DEADLINE, UNAVAILABLE, OUTCOME_UNKNOWN -> failure;
                    default -> new Failure(Code.UNAVAILABLE, "this call is not settled yet: " + failure.message());
                };
        };
    }
}
