package dev.stillframe.core.across.message;

/**
 * The messages of a channel that have not been handled yet, as their sender's leader sees them.
 *
 * @param method the handler of the first
 * @param ageMicros how long ago the first was sent
 */
public record WaitingQueue(Channel channel, long depth, String method, long ageMicros, String cause) {
    /** Longer than an election at either end takes. */
    public static final long STALLED_MICROS = 2_000_000;

    public boolean isStalled() {
        return ageMicros >= STALLED_MICROS;
    }

    public String describe() {
        return "the queue from " + channel.from() + " to " + channel.to() + " holds " + depth
                + (depth == 1 ? " message" : " messages") + ", and " + method + " has waited " + ageMicros / 1_000_000
                + " s: " + cause;
    }
}
