package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What turns a stamp into the time that a group's services see. Stamps only rise, and any node can raise them, so they
 * may stray from the time of day for good. This is a row, so that every replica, reader and verifier finds the same time.
 *
 * @param micros what is added to a stamp
 * @param floorMicros the time stands still here until it has made up a small step back
 * @param vouchedMicros 0, unless the group's sole voter goes by a clock that no majority has agreed with. Then a time that had
 *     surely come when that began
 */
public record Skew(long micros, long floorMicros, long vouchedMicros) {
    /** That of a group with no such row. */
    public static final Skew NONE = new Skew(0, 0);

    /** Smaller errors are left alone. A skew is a multiple of this, so that groups mostly come to the same one. */
    private static final long STEP_MICROS = 250_000;

    private static final long LONGEST_STANDSTILL_MICROS = 1_000_000;

    public Skew(long micros, long floorMicros) {
        this(micros, floorMicros, 0);
    }

    public static byte[] key() {
        return PlatformRow.SKEW.key().toBytes();
    }

    public static Skew of(byte @Nullable [] row) {
        if (row == null) {
            return NONE;
        }
        return read(new Decoder(row));
    }

    public static Skew read(Decoder row) {
        return new Skew(row.i64(), row.i64(), row.remaining() > 0 ? row.i64() : 0);
    }

    public byte[] toBytes() {
        Encoder out = new Encoder().i64(micros).i64(floorMicros);
        return (vouchedMicros == 0 ? out : out.i64(vouchedMicros)).toBytes();
    }

    /** Whether services may be told the time. */
    public boolean isConfirmed() {
        return vouchedMicros == 0;
    }

    public Skew vouchedUpTo(long timeMicros) {
        return new Skew(micros, floorMicros, timeMicros);
    }

    /** A time that had surely come by a block's stamp, whichever one clock was wrong. */
    public long vouchedTimeAt(long stamp) {
        return vouchedMicros == 0 ? timeAt(stamp) : vouchedMicros;
    }

    /** In microseconds since 1970. */
    public long timeAt(long stamp) {
        return Math.max(floorMicros, stamp + micros);
    }

    /** The skew that stands still at a time which another group has told, unless that is far ahead of a stamp's. */
    public Skew noEarlierThan(long toldMicros, long stamp) {
        long aheadMicros = toldMicros - timeAt(stamp);
        return aheadMicros > 0 && aheadMicros <= LONGEST_STANDSTILL_MICROS
                ? new Skew(micros, toldMicros, vouchedMicros)
                : this;
    }

    /** The skew for all frames after the last block's, given the right time at a later stamp. None of them shows less. */
    public Skew correctedTo(long lastStamp, long stamp, long rightMicros) {
        long errorMicros = stamp + micros - rightMicros;
        if (Math.abs(errorMicros) <= STEP_MICROS) {
            return this;
        }
        long steps = Math.floorDiv(rightMicros - stamp + STEP_MICROS / 2, STEP_MICROS);
        long toldMicros = timeAt(lastStamp);
        boolean standsStill = toldMicros - rightMicros <= LONGEST_STANDSTILL_MICROS;
        return new Skew(steps * STEP_MICROS, Math.max(rightMicros, standsStill ? toldMicros : 0), vouchedMicros);
    }
}
