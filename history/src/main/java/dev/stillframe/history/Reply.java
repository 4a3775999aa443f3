package dev.stillframe.history;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** What a client got. */
public sealed interface Reply {
    /** The state that the reply speaks of, if it speaks of one. */
    @Nullable
    Position position();

    /** A frame, and the token for it. */
    record Position(Frame frame, String token) {
        /** Reads a JSON object that has the fields of an answer, or returns null if it has no token. */
        public static @Nullable Position parse(byte[] body) {
            JsonNode json = Json.parse(body);
            return json.has("token")
                    ? new Position(Frame.of(json), json.path("token").asText())
                    : null;
        }
    }

    /** @param reads the frame of an update's reads, if it called any */
    record Answered(
            JsonNode result,
            Frame frame,
            String token,
            @Nullable Frame reads) implements Reply {
        /** Reads the body of an answer with status 200. */
        public static Answered parse(byte[] body) {
            JsonNode json = Json.parse(body);
            return new Answered(
                    json.required("result"),
                    Frame.of(json),
                    json.required("token").asText(),
                    Frame.ofReads(json));
        }

        @Override
        public Position position() {
            return new Position(frame, token);
        }
    }

    /**
     * @param code as the cluster gave it. A connection that broke after the call went out is {@link #UNKNOWN}
     * @param position where a service's own refusal was computed
     */
    record Failed(String code, String message, @Nullable Position position) implements Reply {
        public static final String UNKNOWN = "outcome_unknown";
        public static final String REJECTED = "rejected";

        public Failed(String code, String message) {
            this(code, message, null);
        }
    }
}
