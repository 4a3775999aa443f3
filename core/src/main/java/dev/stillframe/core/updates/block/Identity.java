package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** What tells a client's update from another, so that it runs once however often it is sent. */
public sealed interface Identity {
    /** A client's idempotency key, with the numbers of its call's {@link Fingerprint}. */
    record Key(String key, long salt, long typed, long understood) implements Identity {
        /** Enough to look for its receipt. */
        public Key(String key) {
            this(key, Fingerprint.UNSALTED, 0, 0);
        }
    }

    /**
     * What the first node calls one request, so that it can send it again to a new leader.
     *
     * @param expires the stamp after which its receipt can go, unless the stamps have just leapt
     */
    record Attempt(long expires, long number) implements Identity {
        /** How long after its sender's deadline an attempt expires. */
        public static final long SLACK_MICROS = 3_000_000;

        /** The longest time from an attempt's start until it expires. */
        public static long longestMicros(Limits limits) {
            return limits.longestDeadlineMicros() + SLACK_MICROS;
        }

        public static Attempt read(Decoder in) {
            return new Attempt(in.i64(), in.i64());
        }

        public Encoder writeTo(Encoder out) {
            return out.i64(expires).i64(number);
        }
    }

    static Identity read(Decoder in) {
        return switch (in.below(3)) {
            case 0 -> Attempt.read(in);
            case 1 -> new Key(in.string(), Fingerprint.UNSALTED, in.i64(), in.i64());
            default -> new Key(in.string(), in.i64(), Fingerprint.readHash(in), Fingerprint.readHash(in));
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Key key
            when key.salt() == Fingerprint.UNSALTED ->
                out.u8(1).string(key.key()).i64(key.typed()).i64(key.understood());
            case Key key -> {
                Fingerprint.writeHash(key.typed(), out.u8(2).string(key.key()).i64(key.salt()));
                Fingerprint.writeHash(key.understood(), out);
            }
            case Attempt attempt -> attempt.writeTo(out.u8(0));
        }
    }
}
