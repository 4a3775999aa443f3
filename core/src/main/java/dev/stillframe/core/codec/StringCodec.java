package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Strings, in {@link Cesu8}. */
final class StringCodec extends ScalarCodec implements Textual {
    /** A longer string is weighed exactly. Its bound could pass a limit, and it would then be encoded only to be measured. */
    private static final int EXACT_FROM_CHARS = 64 << 10;

    StringCodec() {
        super(String.class, 0);
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        String text = (String) value;
        walk.add(
                text.length() > EXACT_FROM_CHARS
                        ? Cesu8.length(text)
                        : (long) Cesu8.MAX_BYTES_PER_CHAR * text.length());
        return value;
    }

    @Override
    long quickWeight(@Nullable Object value) {
        return Walk.LENGTH_BYTES + (value == null ? 0 : (long) Cesu8.MAX_BYTES_PER_CHAR * ((String) value).length());
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        Cesu8.write((String) value, out);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return Cesu8.read(in, length);
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        out.string((String) value);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        return in.string();
    }

    @Override
    public String toText(Object value) {
        return (String) value;
    }

    @Override
    public Object fromText(String text) {
        return text;
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "string");
    }
}
