package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One JSON text while it is read. Everything that is wrong with it comes out as a {@link BadValueException}. */
final class JsonInput {
    /** A map's entry may be an object of its own, so one level of a value can take two of JSON. */
    static final int MAX_JSON_DEPTH = 2 * Walk.MAX_DEPTH + 2;

    static final JsonFactory FACTORY = JsonText.forAnyNames(
                    StreamReadConstraints.builder().maxNestingDepth(Integer.MAX_VALUE))
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .build();

    /** A factory remembers up to 6,000 of the names that it has parsed, however long, so only short texts share one. */
    private static final int MOST_SHARING_BYTES = 512;

    private static final byte[] BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final byte[] EMPTY_OBJECT = {'{', '}'};

    final JsonParser parser;
    final KeptKey keptKey;
    private final byte[] text;
    private @Nullable Map<Long, String> discriminators;

    private JsonInput(byte[] text, JsonParser parser, KeptKey keptKey) {
        this.keptKey = keptKey;
        this.text = text;
        this.parser = parser;
    }

    static @Nullable Object read(byte[] json, Codec codec, KeptKey keptKey) {
        boolean marked = json.length >= BOM.length && Arrays.equals(json, 0, BOM.length, BOM, 0, BOM.length);
        byte[] text = marked ? Arrays.copyOfRange(json, BOM.length, json.length) : json;
        if (!JsonText.isUtf8(text) && !Version5.rulesApply()) {
            throw new BadValueException("malformed JSON: the text is not UTF-8");
        }
        try (JsonParser parser = parserOf(text)) {
            JsonInput in = new JsonInput(text, parser, keptKey);
            if (parser.nextToken() == null) {
                if (codec.holdsNothing()) {
                    return read(EMPTY_OBJECT, codec, keptKey);
                }
                throw new BadValueException("malformed JSON: the text is empty");
            }
            Object value = codec.parse(in, 0);
            if (!in.isAtEnd()) {
                throw new BadValueException("trailing text after the value");
            }
            return value;
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    static JsonParser parserOf(byte[] text) throws IOException {
        JsonFactory factory = text.length <= MOST_SHARING_BYTES ? FACTORY : FACTORY.copy();
        if (!JsonText.hasHalfPair(text)) {
            return factory.createParser(text);
        }
        String decoded = UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString();
        return factory.createParser(JsonText.withSurrogatesUnescaped(decoded).toCharArray());
    }

    /** A parser counts either bytes or chars. */
    private static long tokenOffset(JsonParser parser) {
        JsonLocation place = parser.currentTokenLocation();
        return Math.max(place.getByteOffset(), place.getCharOffset());
    }

    private boolean isAtEnd() {
        try {
            return parser.nextToken() == null;
        } catch (IOException e) {
            return false;
        }
    }

    static BadValueException malformed(IOException cause) {
        if (!(cause instanceof JsonProcessingException json)) {
            return new BadValueException("malformed JSON: " + cause.getMessage());
        }
        // Jackson ends some messages with advice on its own settings, in brackets or after a colon.
        String problem = json.getOriginalMessage().replaceFirst(" \\((for|start marker) .*|(: enable|, from) `.*", "");
        String place = json.getLocation() == null
                ? ""
                : " at line " + json.getLocation().getLineNr() + ", column "
                        + json.getLocation().getColumnNr();
        return new BadValueException("malformed JSON" + place + ": " + problem);
    }

    JsonToken token() {
        return parser.currentToken();
    }

    void expect(JsonToken token, String expected) {
        if (token() != token) {
            throw wrongType(expected);
        }
    }

    /** Moves to the next item of an array, if there is one. */
    boolean nextItem() throws IOException {
        return parser.nextToken() != JsonToken.END_ARRAY;
    }

    /** Moves to the value of an object's next member and returns its name, or null at the object's end. */
    @Nullable
    String nextMember() throws IOException {
        String name = parser.nextFieldName();
        if (name != null) {
            parser.nextToken();
        }
        return name;
    }

    String string() throws IOException {
        expect(JsonToken.VALUE_STRING, "a string");
        return parser.getText();
    }

    BadValueException wrongType(String expected) {
        String found = switch (token()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "a string";
            case VALUE_NUMBER_INT -> "a number";
            case VALUE_NUMBER_FLOAT -> "a number with a fraction or an exponent";
            default -> token().asString();
        };
        return new BadValueException("expected " + expected + ", found " + found);
    }

    /** The {@code type} member of the object that starts at the current token, wherever in the object it stands. */
    @Nullable
    String discriminator() throws IOException {
        if (discriminators == null) {
            discriminators = findDiscriminators();
        }
        return discriminators.get(tokenOffset(parser));
    }

    /** One pass for the whole text, since looking ahead from each object would read nested ones many times. */
    private Map<Long, String> findDiscriminators() throws IOException {
        Map<Long, String> byObjectOffset = new HashMap<>();
        Deque<Long> open = new ArrayDeque<>();
        try (JsonParser scout = parserOf(text)) {
            do {
                JsonToken token = scout.nextToken();
                if (token.isStructStart()) {
                    open.push(tokenOffset(scout));
                } else if (token.isStructEnd()) {
                    open.pop();
                } else if (token == JsonToken.VALUE_STRING && SealedCodec.DISCRIMINATOR.equals(scout.currentName())) {
                    byObjectOffset.putIfAbsent(open.element(), scout.getText());
                }
                if (open.size() > MAX_JSON_DEPTH) {
                    throw BadValueException.tooDeep();
                }
            } while (!open.isEmpty());
        }
        return byObjectOffset;
    }
}
