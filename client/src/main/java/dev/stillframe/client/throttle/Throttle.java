package dev.stillframe.client.throttle;

/**
 * Holds back most of the reads that one full reader would refuse. A refusal costs the reader about a third of what an answer
 * does, so without this it would serve under half of its rate at twice that load (journal/holding-back.md).
 */
public final class Throttle {
    /** The reason that a reader gives when its lanes are full. Any other says nothing of the next read. */
    public static final String REASON = "read_queue";

    /** The excess is how a client learns that the reader has room again. */
    private static final double SENT_PER_TAKEN = 1.25;
    /** A reader that has taken the excess for this long is no longer full. */
    private static final long CALM_NANOS = 100_000_000;

    private static final double MEMORY_NANOS = 250e6;
    /** So few refusals are no burden. */
    private static final double FREE_REFUSALS = 10;

    private double wanted;
    /** Those refused, and those held back. */
    private double shed;

    private double credit;
    private long agedAtNanos;
    private long refusedAtNanos;

    public Throttle(long nowNanos) {
        this.agedAtNanos = nowNanos;
        this.refusedAtNanos = nowNanos - CALM_NANOS;
    }

    /** Whether to send one more read. */
    public synchronized boolean admits(long nowNanos) {
        age(nowNanos);
        wanted++;
        credit += Math.min((SENT_PER_TAKEN * (wanted - shed) + FREE_REFUSALS) / wanted, 1);
        if (credit < 1 && nowNanos - refusedAtNanos < CALM_NANOS) {
            shed++;
            return false;
        }
        credit = Math.max(0, credit - 1);
        return true;
    }

    /** Whether the reader has just refused a read. */
    public synchronized boolean isFull(long nowNanos) {
        return nowNanos - refusedAtNanos < CALM_NANOS;
    }

    /** Hears that the reader has refused a read for {@link #REASON}. */
    public synchronized void refused(long nowNanos) {
        age(nowNanos);
        shed = Math.min(wanted, shed + 1);
        refusedAtNanos = nowNanos;
    }

    private void age(long nowNanos) {
        if (nowNanos - agedAtNanos > 0) {
            double kept = Math.exp((double) (agedAtNanos - nowNanos) / MEMORY_NANOS);
            wanted *= kept;
            shed *= kept;
            agedAtNanos = nowNanos;
        }
    }
}
