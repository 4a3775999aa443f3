package dev.stillframe.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** How one request to one node ended. */
sealed interface Attempt {
    /** That of the state which an answer or a service's refusal came from. */
    default @Nullable Token token() {
        return null;
    }

    /** @param tree all but the application's data */
    record Answered(Token token, JsonNode tree, String json) implements Attempt {}

    /**
     * @param token that of the state which a service's refusal came from
     * @param status that of HTTP, or 0 if no node said this
     * @param proxied whether it may have come through a proxy, which may have sent the request more than once
     * @param reason which limit an overloaded node has met, or else empty
     * @param rejectionCode the code that a service gave its refusal, or else empty
     */
    record Refused(
            Code code,
            String message,
            @Nullable Token token,
            int status,
            boolean proxied,
            String reason,
            String rejectionCode)
            implements Attempt {
        /** The client's own refusal of a read. */
        static final Refused HELD_BACK = byClient(Code.OVERLOADED, "the reader is too busy, so the read was not sent");

        /** A group's word that no try of an update has run, and that none can. */
        static final Refused NOT_RUN = new Refused(Code.OTHER, "the update has not run", null, 200, false, "", "");

        /** What a node has said in a reply's {@code error}. */
        static Refused of(JsonNode error, @Nullable Token token, int status, boolean proxied) {
            return new Refused(
                    Code.of(error.path("code").asText()),
                    error.path("message").asText(),
                    token,
                    status,
                    proxied,
                    error.path("reason").asText(),
                    error.path("rejection_code").asText());
        }

        static Refused byClient(Code code, String message) {
            return new Refused(code, message, null, 0, false, "", "");
        }

        CallException exception(@Nullable String idempotencyKey) {
            return new CallException(code, rejectionCode, message, idempotencyKey, null);
        }
    }

    /**
     * Nothing came back, or nothing that a node said.
     *
     * @param sent whether the node may have the request
     */
    record Lost(boolean sent, boolean timedOut, String message) implements Attempt {}
}
