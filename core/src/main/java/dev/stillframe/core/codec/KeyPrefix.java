package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Encoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a key, or the first fields of one, as an operator writes it. */
public final class KeyPrefix {
    private static final JsonFactory JSON = new JsonFactory();

    private KeyPrefix() {}

    /**
     * What the bytes of every such key start with. This runs records' constructors.
     *
     * @param json a whole key, or for a record an array of its first fields
     * @throws BadValueException if it is neither
     */
    public static byte[] of(KeyCodec key, String json) {
        if (!(key.value instanceof RecordCodec record) || !json.stripLeading().startsWith("[")) {
            return key.toBytes(key.value.fromJson(json.getBytes(StandardCharsets.UTF_8)));
        }
        List<byte[]> given = elementsOf(json);
        List<Component> fields = record.fields();
        if (given.size() > fields.size()) {
            throw new BadValueException("the key has only the fields " + record.fieldNames());
        }
        var out = new Encoder();
        key.writePrefix(
                IntStream.range(0, given.size())
                        .mapToObj(index -> fields.get(index).codec().fromJson(given.get(index)))
                        .toArray(),
                out);
        return out.toBytes();
    }

    private static List<byte[]> elementsOf(String array) {
        List<byte[]> elements = new ArrayList<>();
        try (JsonParser in = JSON.createParser(array)) {
            in.nextToken();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                var element = new ByteArrayOutputStream();
                try (JsonGenerator out = JSON.createGenerator(element)) {
                    out.copyCurrentStructure(in);
                }
                elements.add(element.toByteArray());
            }
            if (in.nextToken() != null) {
                throw new BadValueException("something follows the array");
            }
        } catch (IOException _) {
            throw new BadValueException("it is not JSON");
        }
        return elements;
    }
}
