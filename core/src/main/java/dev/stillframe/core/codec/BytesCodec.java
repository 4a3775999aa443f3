package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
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
        try {
            return Base64.getDecoder().decode(in.string());
        } catch (IllegalArgumentException e) {
            throw new BadValueException("expected Base64");
        }
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "string");
        out.writeStringField("contentEncoding", "base64");
    }
}
