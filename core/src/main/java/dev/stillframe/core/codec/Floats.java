package dev.stillframe.core.codec;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Tells the texts of a float or a double from those of the numbers that it merely lies nearest to. */
final class Floats {
    /** A number of so many digits always survives, unless it is tiny, for which it needs an exponent. */
    private static final int SAFE_FLOAT_DIGITS = 6;

    private static final int SAFE_DOUBLE_DIGITS = 15;

    private static final Pattern ZERO = Pattern.compile("-?[0.]+([eE].*)?");

    private Floats() {}

    /**
     * Whether no digit of a JSON number is lost in the finite value that it was parsed to. So 0.1 is kept, also as the
     * 0.10000000000000001 that C prints for it, and 2^53 + 1 is not.
     */
    static boolean keeps(Number value, String text) {
        int safeDigits = value instanceof Float ? SAFE_FLOAT_DIGITS : SAFE_DOUBLE_DIGITS;
        if (text.length() <= safeDigits && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
            return true;
        }
        if (value.doubleValue() == 0) {
            return ZERO.matcher(text).matches();
        }
        String shortest = value.toString();
        if (text.equals(shortest)) {
            return true;
        }
        BigDecimal given = new BigDecimal(text);
        return given.compareTo(new BigDecimal(shortest)) == 0
                || roundsTo(given, value.doubleValue())
                || (value instanceof Float single && isDoubleFor(single, text));
    }

    /** A client that has only doubles sends a float as the equal double, or as the one that it made of the float's text. */
    private static boolean isDoubleFor(float single, String text) {
        double wide = Double.parseDouble(text);
        return (wide == single || wide == Double.parseDouble(Float.toString(single))) && keeps(wide, text);
    }

    /** Whether the value gives this number when it is rounded to as many digits. */
    private static boolean roundsTo(BigDecimal given, double value) {
        BigDecimal error = given.subtract(new BigDecimal(value)).abs();
        return error.add(error).compareTo(given.stripTrailingZeros().ulp()) <= 0;
    }
}
