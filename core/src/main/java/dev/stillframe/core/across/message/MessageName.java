package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.util.random.RandomGenerator;

/**
 * What tells a message from every other on its channel. A group that starts on old disks counts from an old number again,
 * and cannot know it. So the number alone is no name. A machine that goes back with its memory keeps its run too, and then
 * only the digest differs.
 *
 * @param run what the leader that posted it drew for its term
 * @param sequence its place in its sender's queue, from 1
 * @param digest of the message as it was posted, and of all before it. It is 0 without a run
 */
public record MessageName(long run, long sequence, long digest) {
    /** The run of all messages that were stored without one. */
    public static final long NO_RUN = 0;

    /** What comes before a channel's first message. */
    public static final MessageName NONE = withoutRun(0);

    static final int MOST_BYTES = 26;

    private static final int RANDOM_BITS = 30;
    private static final int MICROS_TO_SECONDS_BITS = 20;

    /** Only leaps between histories take the clock this far. From here on a run has fewer random bits, so that it stays positive. */
    private static final long FAR_SECONDS = 1L << 32;

    private static final int FAR_RANDOM_BITS = 22;

    /** About the second of the cluster clock, and then random bits. So runs are in order of age, unless clocks went back. */
    public static long drawRun(long nowMicros, RandomGenerator random) {
        long seconds = nowMicros >>> MICROS_TO_SECONDS_BITS;
        return seconds < FAR_SECONDS
                ? (seconds << RANDOM_BITS) | random.nextLong(1, 1L << RANDOM_BITS)
                : (FAR_SECONDS << RANDOM_BITS)
                        | ((seconds - FAR_SECONDS) << FAR_RANDOM_BITS)
                        | random.nextLong(1, 1L << FAR_RANDOM_BITS);
    }

    static MessageName withoutRun(long sequence) {
        return new MessageName(NO_RUN, sequence, 0);
    }

    /** The name of a message that is posted after the one with this name. */
    MessageName next(long newSequence, Channel.Origin origin, Letter letter) {
        if (origin.run() == NO_RUN) {
            return withoutRun(newSequence);
        }
        Encoder posted = write(new Encoder(192)).i64(origin.stamp());
        letter.write(posted);
        return new MessageName(origin.run(), newSequence, new Decoder(Sha256.of(posted)).i64());
    }

    static MessageName read(Decoder in) {
        return new MessageName(in.i64(), in.varint(), in.i64());
    }

    /** Steps over a name, and returns its run. */
    static long readRun(Decoder in) {
        long run = in.i64();
        var _ = in.varint();
        in.skip(Long.BYTES);
        return run;
    }

    Encoder write(Encoder out) {
        return out.i64(run).varint(sequence).i64(digest);
    }
}
