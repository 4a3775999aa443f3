package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * A leader's assurance that all its group's work so far arrived before some round of the era that returned at most
 * {@code floor}. What that work causes in another group of the era needs no round of its own, if it is stamped above that.
 */
public record Voucher(long era, long floor) {
    /** From a leader that is in no era. */
    public static final Voucher NONE = new Voucher(Era.ALONE, 0);

    public static Voucher read(Decoder in) {
        return new Voucher(in.i64(), in.i64());
    }

    public void write(Encoder out) {
        out.i64(era).i64(floor);
    }
}
