package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;

/** Byte arrays, the one kind of value that cannot be made immutable. In JSON they are Base64. */
final class BytesCodec extends Codec {
    BytesCodec() {
        super(byte[].class, "byte[]");
        needs(Copying.ALWAYS);
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        byte[] bytes = (byte[]) value;
        walk.add(bytes.length);
        return walk.isolating ? bytes.clone() : bytes;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        out.raw((byte[]) value);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return in.raw(length);
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        out.write('"');
        out.write(Base64.getEncoder().encode((byte[]) value));
        out.write('"');
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        String text = in.string();
        byte[] bytes;
        try {
            bytes = Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new BadValueException("expected Base64");
        }
        if (!endsAsWritten(text, bytes) && !Version5.rulesApply()) {
            throw new BadValueException("expected Base64, but its last character has bits that belong to no byte");
        }
        return bytes;
    }

    /** The JDK's decoder drops such bits, as those of a text that was cut short. */
    private static boolean endsAsWritten(String text, byte[] bytes) {
        int groups = bytes.length / 3;
        byte[] rest = Arrays.copyOfRange(bytes, 3 * groups, bytes.length);
        return text.startsWith(Base64.getEncoder().withoutPadding().encodeToString(rest), 4 * groups);
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "string");
        out.writeStringField("contentEncoding", "base64");
    }
}
