package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.sandbox.Meter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/** Powers and divisors, which are paid for before they are computed, and half floats. */
public final class Numbers {
    private static final int DIVISOR_PASSES = 32;

    private Numbers() {}

    public static BigInteger pow(BigInteger base, int exponent) {
        Costs.digits((long) base.bitLength() * Math.max(0, exponent) / 3);
        return base.pow(exponent);
    }

    public static BigDecimal pow(BigDecimal base, int exponent) {
        Costs.digits((long) base.precision() * Math.max(0, exponent));
        return base.pow(exponent);
    }

    public static BigDecimal pow(BigDecimal base, int exponent, MathContext context) {
        if (context.getPrecision() == 0) {
            return pow(base, exponent);
        }
        // One rounded squaring for each bit of the exponent.
        for (long rest = Math.abs((long) exponent); rest > 0; rest >>= 1) {
            Costs.digits((long) base.precision() + 2L * context.getPrecision());
        }
        return base.pow(exponent, context);
    }

    public static BigInteger gcd(BigInteger first, BigInteger second) {
        payForEuclid(first, second);
        return first.gcd(second);
    }

    public static BigInteger modInverse(BigInteger number, BigInteger modulus) {
        payForEuclid(number, modulus);
        return number.modInverse(modulus);
    }

    /** A NaN's sign and payload would show in the result. */
    public static short floatToFloat16(float number) {
        return Float.floatToFloat16(Float.isNaN(number) && !Version1.isReplaying() ? Float.NaN : number);
    }

    /** A pass over the numbers for each bit, where multiplying makes one for each word. */
    private static void payForEuclid(BigInteger first, BigInteger second) {
        Costs.multiply(first);
        Costs.multiply(second);
        long words = 1L + Math.max(first.bitLength(), second.bitLength()) / Integer.SIZE;
        Meter.charge(DIVISOR_PASSES * words + 2 * words * words, 0);
    }
}
