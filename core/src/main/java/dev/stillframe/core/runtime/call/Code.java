package dev.stillframe.core.runtime.call;

import java.util.Locale;

/** Why a call has no result. With any code but {@link #OUTCOME_UNKNOWN}, an update has changed nothing. */
public enum Code {
    TOO_DEEP("The calls were nested too deeply", "Fix the service"),
    CYCLE("A method was called again while it ran", "Fix the service"),
    OVER_BUDGET("The call broke the limit that the message names", "Ask for less"),
    DEADLINE("The call's time ran out", "Retry"),
    UNAVAILABLE("A group has no leader, or cannot be reached", "Retry at another node"),
    OVERLOADED("Something is full, which `reason` names", "Retry after a pause"),
    BAD_TOKEN(
            "The token is damaged, or is of another cluster or a lost history",
            "Retry without it. A table's follower begins again"),
    BAD_REQUEST("The JSON, a header or the size is wrong, or an idempotency key was reused", "Fix the request"),
    NOT_FOUND("There is no such path, service or exposed method", "Fix the request"),
    UNAUTHORIZED("The key is missing or lacks the right, or an end user's token is wrong or expired", "Get another"),
    CONFLICT("Other updates kept changing the rows that it read, or the call's date is refused", "Retry"),
    REJECTED("The application refused the call, with any code of its own in `rejection_code`", "Do not retry"),
    SERVICE_ERROR(
            "The service has a bug. Keys made with `--proofs` see the exception, and every key is told of a wrong shard",
            "Fix the service"),
    OUTCOME_UNKNOWN("The update may have committed", "Retry with the same idempotency key"),
    STOPPED("The group has stopped for good, for a final backup", "Call the restored cluster");

    private final String meaning;
    private final String advice;

    Code(String meaning, String advice) {
        this.meaning = meaning;
        this.advice = advice;
    }

    /** As the manual has it. */
    public String meaning() {
        return meaning;
    }

    /** What the manual says to do about it. */
    public String advice() {
        return advice;
    }

    /** The name that clients see. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Whether the same call may well succeed later. */
    public boolean isPassing() {
        return this == DEADLINE || this == UNAVAILABLE || this == OVERLOADED || this == CONFLICT;
    }
}
