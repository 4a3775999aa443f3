package dev.stillframe.core.runtime.call;

import java.util.Locale;

/** What was full when a call was refused as {@link Code#OVERLOADED}. Each has a counter, and its order is part of a stored failure. */
public enum Overload {
    /** The heap that calls share. */
    MEMORY,
    HTTP_BUFFERS,
    READ_QUEUE,
    UPDATE_QUEUE,
    /** Calls that wait for a frame, a slow group, a busy row or a paused shard. */
    WAITING_CALLS,
    /** Calls that run long, or are stuck. */
    LONG_CALLS,
    FETCHES,
    PROOFS,
    FOLLOWERS,
    /** Backups and reports. */
    OPERATORS,
    /** The log that is kept for a replica which is copying the state. */
    REPAIR,
    IDEMPOTENCY_KEYS,
    MESSAGE_QUEUE,
    /** The room for a group's data. */
    DISK,
    TABLE_LIMIT,
    /** The calls of one end user. */
    USER_RATE,
    USER_WATCHES,
    /** The time that a lane may spend on new tokens of users. */
    TOKEN_CHECKS,
    /** A node's memory or time for watches. */
    WATCHES;

    /** The name that clients and operators see. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Failure failure(String message) {
        return new Failure(Code.OVERLOADED, message, null, this, "");
    }

    public Refusal refusal(String message) {
        return new Refusal(failure(message));
    }
}
