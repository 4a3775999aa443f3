package dev.stillframe.client;

import org.jspecify.annotations.Nullable;

/** A call that has no result, after any retries. */
public final class CallException extends RuntimeException {
    private final Code code;
    private final String rejectionCode;
    private final String reason;
    private final @Nullable String idempotencyKey;

    CallException(Code code, String reason, @Nullable String idempotencyKey, @Nullable Throwable cause) {
        this(code, "", reason, idempotencyKey, cause);
    }

    CallException(
            Code code,
            String rejectionCode,
            String reason,
            @Nullable String idempotencyKey,
            @Nullable Throwable cause) {
        super(code.label() + ": " + reason, cause);
        this.rejectionCode = rejectionCode;
        this.code = code;
        this.reason = reason;
        this.idempotencyKey = idempotencyKey;
    }

    /** The interrupt stays set. */
    static CallException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new CallException(Code.UNAVAILABLE, "interrupted", null, cause);
    }

    public Code code() {
        return code;
    }

    /** The code that the application gave its {@code Rejected}, such as {@code sold_out}, or else the empty string. */
    public String rejectionCode() {
        return rejectionCode;
    }

    /** The message without the code. For {@link Code#REJECTED}, it is what the application said. */
    public String reason() {
        return reason;
    }

    /** The key under which an update was sent, or null for a read. */
    public @Nullable String idempotencyKey() {
        return idempotencyKey;
    }
}
