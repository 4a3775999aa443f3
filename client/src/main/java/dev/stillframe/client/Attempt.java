package dev.stillframe.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** How one request to one node ended. */
sealed interface Attempt {
    record Answered(Token token, JsonNode tree, String json) implements Attempt {}

    /**
     * @param token that of the state which a service's refusal came from
     * @param maybeResent whether a gateway may have sent the request to another node first
     */
    record Refused(Code code, String message, @Nullable Token token, boolean maybeResent) implements Attempt {}

    /**
     * Nothing came back, or nothing that a node said.
     *
     * @param sent whether the node may have the request
     */
    record Lost(boolean sent, boolean timedOut, String message) implements Attempt {}
}
