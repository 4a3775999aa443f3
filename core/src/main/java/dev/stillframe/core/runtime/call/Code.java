package dev.stillframe.core.runtime.call;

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
    REJECTED,
    SERVICE_ERROR,
    OUTCOME_UNKNOWN,
    /** The group has stopped for good, for a final backup. */
    STOPPED;

    /** The name that clients see. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Whether the same call may well succeed later. */
    public boolean isPassing() {
        return this == DEADLINE || this == UNAVAILABLE || this == OVERLOADED || this == CONFLICT;
    }
}
