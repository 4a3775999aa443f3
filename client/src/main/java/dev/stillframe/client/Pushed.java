package dev.stillframe.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One read's part of a watch's event.
 *
 * @param result as JSON, which is decoded only if the application gets to see it
 */
record Pushed(String result, Attempt.@Nullable Refused refusal, Map<String, Long> heights) {
    static Pushed parse(String json) throws IOException {
        JsonNode envelope = Json.envelope(json);
        return new Pushed(
                Json.members(json).getOrDefault("result", "null"),
                envelope.has("error") ? Attempt.Refused.of(envelope.path("error"), null, 0, false) : null,
                Json.heights(envelope.path("heights")));
    }

    boolean repeats(Pushed earlier) {
        return result.equals(earlier.result) && Objects.equals(refusal, earlier.refusal);
    }
}
