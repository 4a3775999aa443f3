package dev.stillframe.core.runtime.host;

/** How one try of an outside call ended. */
public sealed interface OutsideReply {
    /**
     * @param whole false if the body is not exact: it was over the endpoint's limit, or could not be read as text
     * @param retryAfterMs 0 if it did not say
     */
    record Answered(int status, String body, boolean whole, long retryAfterMs) implements OutsideReply {
        public Answered(int status, String body) {
            this(status, body, true, 0);
        }
    }

    /** The request may have arrived. */
    record Unanswered(String reason) implements OutsideReply {}

    /** No byte of the request has left this node. */
    record Unsent(String reason) implements OutsideReply {}

    /** The same, and no later try may be sent either. */
    record Forbidden(String reason) implements OutsideReply {}
}
