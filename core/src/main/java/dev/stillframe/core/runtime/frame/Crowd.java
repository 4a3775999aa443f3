package dev.stillframe.core.runtime.frame;

/**
 * How much latency the cluster gives up for processor time. {@code journal/crowded-updates.md} has the curve.
 *
 * <p>One time on the cluster clock tells it to all: the further ahead that is, the denser the crowd. So the densest wins,
 * every node changes at the same moment, and a crowd that nobody renews thins out by itself.
 */
public enum Crowd {
    NONE,
    /** Only a quorum gets each block at once, and groups seal ahead. Blocks are as frequent as ever. */
    THIN,
    /** Blocks also come at three eighths of the crowded interval, since a shared node's round for all its groups takes about that long. */
    BUSY,
    /** They come at half of it. */
    MEDIUM,
    /** They come at the whole of it. */
    DENSE,

    /** They come at twice that, since some node's thread could not keep up with more. */
    JAMMED;

    /** A crowd is announced for less than this at a time. */
    private static final long STEP_MICROS = 700_000;

    /**
     * A thin one lasts this much longer, since a change of leader or a stall silences those that announce it. Its end would wake every
     * follower, and send all nodes onto cold code, just when they have a backlog.
     */
    private static final long LINGER_MICROS = 2_000_000;

    private static final Crowd[] ALL = values();

    static Crowd withMicrosLeft(long micros) {
        return micros <= -LINGER_MICROS
                ? NONE
                : ALL[Math.clamp(1 + micros / STEP_MICROS, THIN.ordinal(), JAMMED.ordinal())];
    }

    /** What is left as it gives way to the next thinner. */
    long leastMicrosLeft() {
        return (ordinal() - 1) * STEP_MICROS;
    }

    public Crowd denser() {
        return ALL[Math.min(ordinal() + 1, ALL.length - 1)];
    }

    public Crowd thinner() {
        return ALL[Math.max(ordinal() - 1, 0)];
    }

    public boolean isDenserThan(Crowd other) {
        return compareTo(other) > 0;
    }
}
