package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values that are a few numbers in bytes and a string in JSON. {@link Tuple} lists them. */
final class TupleCodec extends ScalarCodec implements Textual {
    final Tuple tuple;

    TupleCodec(Class<?> declared, Tuple tuple) {
        super(declared, tuple.size * (1 + Long.BYTES));
        this.tuple = tuple;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        for (long number : tuple.split(value)) {
            int length = IntegerCodec.lengthOf(number);
            IntegerCodec.writeLowBytes(number, length, out.u8(length));
        }
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        long[] numbers = new long[tuple.size];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = IntegerCodec.readSigned(in, in.u8());
        }
        return tuple.join(numbers);
    }

    @Override
    @Nullable
    Object absent() {
        return isPrimitive() ? '\0' : null;
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        if (value instanceof Instant instant && Instants.isOrdinary(instant)) {
            Instants.print(instant, out);
        } else {
            out.string(toText(value));
        }
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        return fromText(in.string());
    }

    @Override
    public String toText(Object value) {
        return tuple.print(value);
    }

    @Override
    public Object fromText(String text) {
        Object value;
        try {
            value = tuple.parse(text);
        } catch (DateTimeException | IllegalArgumentException | ArithmeticException e) {
            throw unlikeExample(text);
        }
        if (!tuple.isNamedBy(text, value) && !Version5.rulesApply()) {
            throw unlikeExample(text);
        }
        return value;
    }

    private BadValueException unlikeExample(String text) {
        return new BadValueException(
                "expected a text such as \"" + tuple.example + "\", found " + BadValueException.quote(text));
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "string");
        out.writeStringField("format", tuple.format);
        Schemas.writeStrings("examples", List.of(tuple.example), out);
    }
}
