package dev.stillframe.client;

import java.util.Arrays;
import java.util.Locale;

/** Why a call has no result. With any code but {@link #OUTCOME_UNKNOWN}, an update has changed nothing. */
public enum Code {
    TOO_DEEP,
    CYCLE,
    OVER_BUDGET,
    DEADLINE,
    UNAVAILABLE,
    OVERLOADED,
    BAD_TOKEN,
    BAD_REQUEST,
    NOT_FOUND,
    UNAUTHORIZED,
    CONFLICT,
    /** The application said no. */
    REJECTED,
    /** The application has a bug. */
    SERVICE_ERROR,
    /** The update may have happened, or may yet. Repeat it under {@link CallException#idempotencyKey} to find out. */
    OUTCOME_UNKNOWN,
    /** The cluster has stopped for good. Send the update to the one that is restored from its final backup. */
    STOPPED,
    /** A code from a cluster that is newer than this client. */
    OTHER;

    static Code of(String label) {
        return Arrays.stream(values())
                .filter(code -> code.label().equals(label))
                .findAny()
                .orElse(OTHER);
    }

    /** The name in HTTP answers. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isWorthRetrying() {
        return switch (this) {
            case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN, DEADLINE, CONFLICT -> true;
            default -> false;
        };
    }
}
