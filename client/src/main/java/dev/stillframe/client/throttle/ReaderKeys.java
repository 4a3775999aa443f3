package dev.stillframe.client.throttle;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What picks the reader of each read, as a reader that lacks memory lists it.
 *
 * @param fields by {@code service/method}, a field of the argument, or the empty text for all of it
 */
public record ReaderKeys(Map<String, String> fields) {
    public static final ReaderKeys NONE = new ReaderKeys(Map.of());

    private static final JsonFactory JSON = new JsonFactory();

    /** From the answer of {@code /v1/nodes}. */
    public static ReaderKeys of(JsonNode answer) {
        Map<String, String> fields = new HashMap<>();
        answer.path("reader_keys")
                .properties()
                .forEach(read -> fields.put(read.getKey(), read.getValue().asText()));
        return new ReaderKeys(Map.copyOf(fields));
    }

    public boolean isEmpty() {
        return fields.isEmpty();
    }

    /** The JSON of a read's key, or null if any reader is as good as another. */
    public @Nullable String keyOf(String read, String argument) {
        String field = fields.get(read);
        String key = field == null ? null : field.isEmpty() ? argument : memberOf(argument, field);
        return "null".equals(key) || "{}".equals(key) ? null : key;
    }

    private static @Nullable String memberOf(String json, String field) {
        try (JsonParser in = JSON.createParser(json.toCharArray())) {
            for (String name = in.nextToken() == JsonToken.START_OBJECT ? in.nextFieldName() : null;
                    name != null;
                    name = in.nextFieldName()) {
                in.nextToken();
                int start = (int) in.currentTokenLocation().getCharOffset();
                in.skipChildren().finishToken();
                if (name.equals(field)) {
                    return json.substring(start, (int) in.currentLocation().getCharOffset());
                }
            }
            return null;
        } catch (IOException e) {
            // The node will say what is wrong with it.
            return null;
        }
    }
}
