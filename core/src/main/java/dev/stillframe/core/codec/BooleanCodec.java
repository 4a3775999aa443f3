package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;

/** An empty body for false, and a one for true. */
final class BooleanCodec extends ScalarCodec {
    BooleanCodec(Class<?> declared) {
        super(declared, 1);
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        if ((Boolean) value) {
            out.bool(true);
        }
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return length > 0 && in.bool();
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        out.bool((Boolean) value);
    }

    @Override
    Object parseBody(JsonInput in, int depth) {
        if (!in.token().isBoolean()) {
            throw in.wrongType("true or false");
        }
        return in.token() == JsonToken.VALUE_TRUE;
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "boolean");
    }
}
