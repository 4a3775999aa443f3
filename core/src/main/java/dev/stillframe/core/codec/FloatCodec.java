package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.List;

/** Floats and doubles, bit for bit but for {@link Nans}. The bytes are reversed, so that the zeros that end a round number cost nothing. */
final class FloatCodec extends ScalarCodec {
    /** JSON has no numbers for these, so they travel as strings. */
    private static final List<String> NOT_FINITE = List.of("NaN", "Infinity", "-Infinity");

    private final boolean single = type == Float.class;

    FloatCodec(Class<?> declared) {
        super(declared, Double.BYTES);
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        long bits = single
                ? Integer.reverseBytes(Nans.bitsOf((Float) value))
                : Long.reverseBytes(Nans.bitsOf((Double) value));
        IntegerCodec.writeLowBytes(bits, IntegerCodec.lengthOf(bits), out);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        long bits = IntegerCodec.readSigned(in, length);
        if (single) {
            return Float.intBitsToFloat(Integer.reverseBytes((int) bits));
        }
        return Double.longBitsToDouble(Long.reverseBytes(bits));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        if (Double.isFinite(((Number) value).doubleValue())) {
            out.bare(value.toString());
        } else {
            out.string(value.toString());
        }
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        String text = in.parser.getText();
        boolean named = in.token() == JsonToken.VALUE_STRING && NOT_FINITE.contains(text);
        if (!named && !in.token().isNumeric()) {
            throw in.wrongType("a number");
        }
        Number number = single ? (Number) Float.valueOf(text) : (Number) Double.valueOf(text);
        if (!named && Double.isInfinite(number.doubleValue())) {
            throw new BadValueException("out of range for " + kind);
        }
        if (!named && !Floats.keeps(number, text) && !Version5.rulesApply()) {
            throw new BadValueException("a " + (single ? "float" : "double") + " would round this number to " + number
                    + ". Send it rounded, or declare a " + (single ? "double or a " : "") + "BigDecimal");
        }
        return number;
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeArrayFieldStart("anyOf");
        out.writeStartObject();
        out.writeStringField("type", "number");
        out.writeStringField("format", single ? "float" : "double");
        out.writeEndObject();
        out.writeStartObject();
        Schemas.writeStrings("enum", List.of("NaN", "Infinity", "-Infinity"), out);
        out.writeEndObject();
        out.writeEndArray();
    }
}
