package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.random.RandomGenerator;

/**
 * What tells a message from every other on its channel. A group that starts on old disks counts from an old number again,
 * and cannot know it. So the number alone is no name, but with the run it is.
 *
 * @param run what the leader that posted it drew for its term
 * @param sequence its place in its sender's queue, from 1
 */
public record MessageName(long run, long sequence) {
    /** The run of all messages that were stored without one. */
    public static final long NO_RUN = 0;

    /** What comes before a channel's first message. */
    public static final MessageName NONE = new MessageName(NO_RUN, 0);

    private static final int RANDOM_BITS = 30;
    private static final int MICROS_TO_SECONDS_BITS = 20;

    /** About the second of the cluster clock, and then random bits. So runs are in order of age, unless clocks went back. */
    public static long drawRun(long nowMicros, RandomGenerator random) {
        return (nowMicros >>> MICROS_TO_SECONDS_BITS << RANDOM_BITS) | random.nextLong(1, 1L << RANDOM_BITS);
    }

    static MessageName read(Decoder in) {
        return new MessageName(in.i64(), in.varint());
    }

    Encoder write(Encoder out) {
        return out.i64(run).varint(sequence);
    }
}
