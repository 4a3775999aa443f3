package dev.stillframe.core.codec;

import java.util.function.Supplier;

/**
 * Every NaN is stored with the same bits. Which ones a computation gives depends on the processor, and on whether the
 * code was compiled yet.
 */
public final class Nans {

    private Nans() {}

    /** Version 1 of the log holds commands whose digests cover the raw bits, so its blocks are run inside this. */
    public static <T> T keepingRawBits(Supplier<T> work) {
        return Version1.replay(work);
    }

    static long bitsOf(double number) {
        return Double.isNaN(number) && Version1.isReplaying()
                ? Double.doubleToRawLongBits(number)
                : Double.doubleToLongBits(number);
    }

    static int bitsOf(float number) {
        return Float.isNaN(number) && Version1.isReplaying()
                ? Float.floatToRawIntBits(number)
                : Float.floatToIntBits(number);
    }
}
