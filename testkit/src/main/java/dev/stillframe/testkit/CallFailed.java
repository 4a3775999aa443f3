package dev.stillframe.testkit;

import dev.stillframe.core.runtime.call.Failure;

/** A call that has no result, after any retries. */
public final class CallFailed extends RuntimeException {
    private final String code;
    private final String rejectionCode;
    private final String reason;

    CallFailed(Failure failure) {
        super(failure.code().label() + ": " + failure.message());
        this.code = failure.code().label();
        this.rejectionCode = failure.rejectionCode();
        this.reason = failure.message();
    }

    /** One of HTTP's error codes, such as {@code rejected} or {@code cycle}. */
    public String code() {
        return code;
    }

    /** The code that the application gave its {@code Rejected}, such as {@code sold_out}, or else the empty string. */
    public String rejectionCode() {
        return rejectionCode;
    }

    /** What the service said in rejecting the call. For {@code service_error}, the call path and the service's stack. */
    public String reason() {
        return reason;
    }
}
