package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.stillframe.core.codec.JsonText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;

/** Parses a saved answer with nothing lost. Jackson's own trees have either every digit or the sign of zero. */
final class JsonTrees {
    static final JsonNode NEGATIVE_ZERO = DoubleNode.valueOf(-0.0);

    private static final int MOST_DEPTH = 500;

    private static final JsonFactory FACTORY = JsonText.forAnyNames(StreamReadConstraints.builder()
                    .maxNestingDepth(MOST_DEPTH)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNumberLength(20_000))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private JsonTrees() {}

    static JsonNode parse(byte[] json) throws IOException {
        try (JsonParser in = FACTORY.createParser(JsonText.withSurrogatesUnescaped(textOf(json)))) {
            in.nextToken();
            JsonNode tree = valueAt(in);
            if (in.nextToken() != null) {
                throw new JsonParseException(in, "trailing text after the value");
            }
            return tree;
        }
    }

    /** Windows saves a command's output as UTF-16, whose mark begins with a byte that UTF-8 never has. */
    private static String textOf(byte[] json) throws IOException {
        Charset charset = json.length > 0 && Byte.toUnsignedInt(json[0]) >= 0xFE ? UTF_16 : UTF_8;
        String text = charset.newDecoder().decode(ByteBuffer.wrap(json)).toString();
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    private static JsonNode valueAt(JsonParser in) throws IOException {
        return switch (in.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = JsonNodeFactory.instance.objectNode();
                for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                    in.nextToken();
                    object.set(name, valueAt(in));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = JsonNodeFactory.instance.arrayNode();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    array.add(valueAt(in));
                }
                yield array;
            }
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> numberAt(in);
            case VALUE_STRING -> TextNode.valueOf(in.getText());
            case VALUE_TRUE, VALUE_FALSE -> BooleanNode.valueOf(in.getBooleanValue());
            case VALUE_NULL -> NullNode.getInstance();
            case null, default -> throw new JsonParseException(in, "there is no value");
        };
    }

    private static JsonNode numberAt(JsonParser in) throws IOException {
        if (in.getText().startsWith("-") && in.getDecimalValue().signum() == 0) {
            return NEGATIVE_ZERO;
        }
        return in.hasToken(JsonToken.VALUE_NUMBER_INT)
                ? BigIntegerNode.valueOf(in.getBigIntegerValue())
                : DecimalNode.valueOf(in.getDecimalValue());
    }
}
