package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The absence of an argument or a result. Its only value is null. */
final class VoidCodec extends ScalarCodec {
    VoidCodec() {
        super(Void.class, "void", 0);
    }

    @Override
    @Nullable
    Object parse(JsonInput in, int depth) throws IOException {
        boolean nothing =
                in.token() == JsonToken.VALUE_NULL || (in.token() == JsonToken.START_OBJECT && in.nextMember() == null);
        return nothing ? null : parseBody(in, depth);
    }

    @Override
    Object parseBody(JsonInput in, int depth) {
        throw new BadValueException("expected no value: an empty text, {} or null");
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        throw new MalformedException("expected no value");
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        throw BadValueException.notA(type, value);
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        throw BadValueException.notA(type, value);
    }

    @Override
    boolean holdsNothing() {
        return true;
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "null");
    }
}
