package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Takes JSON apart, and puts it together, without knowing its types. Every number keeps its digits. */
public final class JsonParts {
    private static final Codec TEXT = new StringCodec();

    private JsonParts() {}

    /** The value at the parser's token, with no spaces. The parser stops on its last token. */
    public static byte[] copyOf(JsonParser in) throws IOException {
        var copy = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonInput.FACTORY.createGenerator(copy)) {
            int depth = 0;
            do {
                JsonToken token = in.currentToken();
                if (token.isNumeric()) {
                    out.writeNumber(in.getText());
                } else {
                    out.copyCurrentEvent(in);
                }
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (depth > JsonInput.MAX_JSON_DEPTH + 2) {
                    throw BadValueException.tooDeep();
                }
            } while (depth > 0 && in.nextToken() != null);
        }
        return copy.toByteArray();
    }

    /** @throws BadValueException unless it is one value */
    public static byte[] compact(byte[] json) {
        try (JsonParser in = JsonInput.parserOf(json)) {
            JsonMembers.require(in.nextToken() != null, "the text is empty");
            byte[] copy = copyOf(in);
            requireEnd(in);
            return copy;
        } catch (IOException e) {
            throw JsonInput.malformed(e);
        }
    }

    /** @throws BadValueException unless it is one array */
    public static List<byte[]> elementsOf(byte[] array) {
        List<byte[]> elements = new ArrayList<>();
        try (JsonParser in = open(array, JsonToken.START_ARRAY, "an array")) {
            while (in.nextToken() != JsonToken.END_ARRAY) {
                elements.add(copyOf(in));
            }
            requireEnd(in);
        } catch (IOException e) {
            throw JsonInput.malformed(e);
        }
        return elements;
    }

    /** @throws BadValueException unless it is one object, in which no name comes twice */
    public static Map<String, byte[]> membersOf(byte[] object) {
        Map<String, byte[]> members = new LinkedHashMap<>();
        try (JsonParser in = open(object, JsonToken.START_OBJECT, "an object")) {
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                if (members.put(name, copyOf(in)) != null) {
                    throw new BadValueException("duplicate field").inField(name);
                }
            }
            requireEnd(in);
        } catch (IOException e) {
            throw JsonInput.malformed(e);
        }
        return members;
    }

    public static byte[] arrayOf(List<byte[]> elements) {
        return joined('[', elements, ']');
    }

    public static byte[] objectOf(Map<String, byte[]> members) {
        List<byte[]> parts = new ArrayList<>();
        members.forEach((name, value) -> {
            var member = new ByteArrayOutputStream(name.length() + value.length + 3);
            member.writeBytes(quoted(name));
            member.write(':');
            member.writeBytes(value);
            parts.add(member.toByteArray());
        });
        return joined('{', parts, '}');
    }

    public static byte[] quoted(String text) {
        return TEXT.toJson(text);
    }

    /** @throws BadValueException unless it is one string */
    public static String textOf(byte[] json) {
        if (TEXT.fromJson(json) instanceof String text) {
            return text;
        }
        throw new BadValueException("expected a string, found null");
    }

    private static byte[] joined(char first, List<byte[]> parts, char last) {
        var out = new ByteArrayOutputStream();
        out.write(first);
        for (byte[] part : parts) {
            if (out.size() > 1) {
                out.write(',');
            }
            out.writeBytes(part);
        }
        out.write(last);
        return out.toByteArray();
    }

    private static JsonParser open(byte[] json, JsonToken first, String expected) throws IOException {
        JsonParser in = JsonInput.parserOf(json);
        if (in.nextToken() != first) {
            in.close();
            throw new BadValueException("expected " + expected);
        }
        return in;
    }

    private static void requireEnd(JsonParser in) throws IOException {
        if (in.nextToken() != null) {
            throw new BadValueException("trailing text after the value");
        }
    }
}
