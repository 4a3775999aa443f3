package dev.stillframe.core.codec;

/**
 * Every NaN is stored with the same bits. Which ones a computation gives depends on the processor, and on whether the
 * code was compiled yet.
 */
final class Nans {

    private Nans() {}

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
