package dev.stillframe.api;

/** How a message or an outside call ended. */
public sealed interface Outcome<R> {
    /** The handler ran and returned {@code value}. */
    record Done<R>(R value) implements Outcome<R> {}

    /**
     * The handler changed nothing, and nor did an outside call unless it {@link #isUnknown}. The code is one of HTTP's error codes, such as {@code rejected}. If the handler threw
     * a {@link Rejected} with a code, that follows a colon, as in {@code rejected:sold_out}.
     */
    record Failed<R>(String code, String message) implements Outcome<R> {
        private static final String CODED = "rejected:";

        /** Whether the handler threw {@link Rejected}, with a code or without. */
        public boolean wasRejected() {
            return "rejected".equals(code) || !rejectionCode().isEmpty();
        }

        /** Whether this is an outside call that may have taken effect. */
        public boolean isUnknown() {
            return "outcome_unknown".equals(code);
        }

        /** The {@linkplain Rejected#code code} of the handler's rejection, or else the empty string. */
        public String rejectionCode() {
            // A service pays a flat price for this call, so it must not copy a text of any length.
            return code != null && code.startsWith(CODED) && code.length() <= CODED.length() + Rejected.MOST_CODE_CHARS
                    ? code.substring(CODED.length())
                    : "";
        }
    }
}
