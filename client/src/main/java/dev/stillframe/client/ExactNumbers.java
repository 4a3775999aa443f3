package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A parser that gives a number only in a type that holds it. Where the reader names no type, a fraction is a {@code Double} if that
 * prints as the very same text, as a node's doubles and floats do, and otherwise a {@code BigDecimal}.
 */
final class ExactNumbers extends JsonParserDelegate {
    ExactNumbers(JsonParser in) {
        super(in);
    }

    /** Its parsers of strings are exact. */
    static JsonFactory factory(JsonFactoryBuilder settings) {
        return new JsonFactory(settings) {
            @Override
            public JsonParser createParser(String json) throws IOException {
                return new ExactNumbers(super.createParser(json));
            }
        };
    }

    private boolean isFraction() {
        return hasToken(JsonToken.VALUE_NUMBER_FLOAT);
    }

    private boolean needsDecimal() throws IOException {
        return isFraction() && !Double.valueOf(getText()).toString().equals(getText());
    }

    @Override
    public NumberType getNumberType() throws IOException {
        return needsDecimal() ? NumberType.BIG_DECIMAL : super.getNumberType();
    }

    @Override
    public NumberTypeFP getNumberTypeFP() throws IOException {
        return needsDecimal() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
    }

    @Override
    public Number getNumberValue() throws IOException {
        return needsDecimal() ? getDecimalValue() : super.getNumberValue();
    }

    @Override
    public Object getNumberValueDeferred() throws IOException {
        return getNumberValue();
    }

    @Override
    public BigInteger getBigIntegerValue() throws IOException {
        requireWhole();
        return super.getBigIntegerValue();
    }

    @Override
    public long getLongValue() throws IOException {
        try {
            return isFraction() ? getDecimalValue().longValueExact() : super.getLongValue();
        } catch (ArithmeticException _) {
            throw unfit("whole number of 64 bits");
        }
    }

    @Override
    public int getIntValue() throws IOException {
        requireWhole();
        return super.getIntValue();
    }

    @Override
    public short getShortValue() throws IOException {
        requireWhole();
        return super.getShortValue();
    }

    /** Jackson would make -1 of 255. */
    @Override
    public byte getByteValue() throws IOException {
        int number = getIntValue();
        if (number != (byte) number) {
            throw unfit("byte");
        }
        return (byte) number;
    }

    @Override
    public long getValueAsLong() throws IOException {
        return isFraction() ? getLongValue() : super.getValueAsLong();
    }

    @Override
    public int getValueAsInt() throws IOException {
        return isFraction() ? getIntValue() : super.getValueAsInt();
    }

    @Override
    public double getDoubleValue() throws IOException {
        return requireSame(Double.valueOf(getText()), "double");
    }

    @Override
    public float getFloatValue() throws IOException {
        return requireSame(Float.valueOf(getText()), "float");
    }

    private void requireWhole() throws IOException {
        if (isFraction() && getDecimalValue().stripTrailingZeros().scale() > 0) {
            throw unfit("whole number");
        }
    }

    private <N extends Number> N requireSame(N value, String type) throws IOException {
        if (!isSame(value, getText())) {
            throw unfit(type);
        }
        return value;
    }

    /** Whether a float or a double prints as the number that was read, or is exactly that number. */
    static boolean isSame(Number value, String text) {
        String printed = value.toString();
        if (printed.equals(text)) {
            return true;
        }
        BigDecimal read = new BigDecimal(text);
        return Double.isFinite(value.doubleValue())
                && (read.compareTo(new BigDecimal(printed)) == 0
                        || read.compareTo(new BigDecimal(value.doubleValue())) == 0);
    }

    private JsonParseException unfit(String type) throws IOException {
        return new JsonParseException(this, "no " + type + " holds " + getText());
    }
}
