package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Big integers and decimals, bounded because arithmetic on {@code 1e999999999} would take minutes in a single step. */
final class BigNumberCodec extends ScalarCodec {
    private static final int MAX_BITS = 3000;
    private static final int MAX_SCALE = 1000;
    private static final String RANGE = "out of range: a big number has at most " + MAX_BITS
            + " bits, and a scale from -" + MAX_SCALE + " to " + MAX_SCALE;

    private final boolean whole = type == BigInteger.class;

    BigNumberCodec(Class<?> declared) {
        super(declared, 0);
    }

    private static BigDecimal decimal(Object value) {
        return value instanceof BigInteger integer ? new BigDecimal(integer) : (BigDecimal) value;
    }

    private static boolean fits(BigDecimal number) {
        return number.scale() >= -MAX_SCALE
                && number.scale() <= MAX_SCALE
                && number.unscaledValue().bitLength() <= MAX_BITS;
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        // Neither class is final, and a subclass could be mutable.
        if (value.getClass() != type) {
            throw BadValueException.notA(type, value);
        }
        BigDecimal number = decimal(value);
        if (!fits(number)) {
            throw new BadValueException(RANGE);
        }
        walk.add(Short.BYTES + number.unscaledValue().bitLength() / 8 + 1);
        return value;
    }

    @Override
    int plainDepth() {
        return NOT_PLAIN;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        BigDecimal number = decimal(value);
        if (!whole) {
            IntegerCodec.writeLowBytes(number.scale(), Short.BYTES, out);
        }
        out.raw(number.unscaledValue().toByteArray());
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        int scaleBytes = whole ? 0 : Short.BYTES;
        if (length <= scaleBytes) {
            throw new MalformedException("a big number has no digits");
        }
        int scale = (int) IntegerCodec.readSigned(in, scaleBytes);
        BigDecimal number = new BigDecimal(new BigInteger(in.raw(length - scaleBytes)), scale);
        if (!fits(number)) {
            throw new MalformedException(RANGE);
        }
        return whole ? number.unscaledValue() : number;
    }

    /** A small {@code e} tells it from a double, whose text may have a digit that a client need not keep, as {@code 4.9E-324} has. */
    @Override
    void printBody(Object value, JsonOutput out) {
        String text = value.toString();
        out.bare(text.contains("E-") && !Version5.rulesApply() ? text.replace('E', 'e') : text);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        if (whole ? in.token() != JsonToken.VALUE_NUMBER_INT : !in.token().isNumeric()) {
            throw in.wrongType(whole ? "a whole number" : "a number");
        }
        BigDecimal number;
        try {
            number = new BigDecimal(in.parser.getText());
        } catch (NumberFormatException e) {
            throw new BadValueException(RANGE);
        }
        if (!fits(number)) {
            throw new BadValueException(RANGE);
        }
        return whole ? number.unscaledValue() : number;
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", whole ? "integer" : "number");
    }
}
