package dev.stillframe.core.reads.proof;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.TreeMap;

/** Hashes a trace's JSON, whatever its whitespace, its order of fields and its spelling of numbers. */
public final class TraceDigest {
    private static final JsonFactory FACTORY = new JsonFactory();

    private TraceDigest() {}

    public static byte[] of(String json) {
        try (JsonParser in = FACTORY.createParser(json)) {
            in.nextToken();
            return valueAt(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] valueAt(JsonParser in) throws IOException {
        Encoder out = new Encoder();
        switch (in.currentToken()) {
            case START_OBJECT -> {
                var fields = new TreeMap<String, byte[]>();
                for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                    in.nextToken();
                    fields.put(name, valueAt(in));
                }
                out.u8('{');
                fields.forEach((name, value) -> text(out, name).raw(value));
            }
            case START_ARRAY -> {
                out.u8('[');
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    out.raw(valueAt(in));
                }
            }
            case VALUE_STRING -> text(out.u8('"'), in.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                text(out.u8('0'), in.getDecimalValue().stripTrailingZeros().toString());
            default -> text(out.u8('t'), in.getText());
        }
        return Sha256.of(out.toBytes());
    }

    /** By its chars, since UTF-8 would make a question mark of half a surrogate pair. */
    private static Encoder text(Encoder out, String text) {
        out.varint(text.length());
        text.chars().forEach(out::varint);
        return out;
    }
}
