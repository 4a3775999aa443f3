package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** What tells a client's update from another, so that it runs once however often it is sent. */
public sealed interface Identity {
    /** A client's idempotency key, with short hashes of the call as it was typed and as it was understood. */
    record Key(String key, long typed, long understood) implements Identity {}

    /**
     * What the first node calls one request, so that it can send it again to a new leader.
     *
     * @param expires the stamp after which its receipt can go, unless the stamps have just leapt
     */
    record Attempt(long expires, long number) implements Identity {
        /** How long after its sender's deadline an attempt expires. */
        public static final long SLACK_MICROS = 3_000_000;

        public static Attempt read(Decoder in) {
            return new Attempt(in.i64(), in.i64());
        }

        public Encoder writeTo(Encoder out) {
            return out.i64(expires).i64(number);
        }
    }

    static Identity read(Decoder in) {
        return in.bool() ? new Key(in.string(), in.i64(), in.i64()) : Attempt.read(in);
    }

    default void write(Encoder out) {
        switch (this) {
            case Key key -> out.bool(true).string(key.key()).i64(key.typed()).i64(key.understood());
            case Attempt attempt -> attempt.writeTo(out.bool(false));
        }
    }
}
