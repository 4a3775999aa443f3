package dev.stillframe.core.group.consensus;

/**
 * The most by which something has lately been late. Timeouts grow with it, so that they are short on idle machines, and cannot
 * keep starved ones electing. A long delay is forgotten sooner than a short one, since it says less about the next.
 */
final class Lateness {
    /** Up to this, a delay is taken for a habit of the machine. */
    static final long USUAL_MICROS = 100_000;

    private static final long STEP_MICROS = 500_000;

    /** At each step it loses this part of what is usual, and of the rest. So they halve in 22 s and in 3 s. */
    private static final int USUAL_FADING = 64;

    private static final int UNUSUAL_FADING = 8;

    private long peakMicros;
    private long fadedAtMicros;

    void note(long lateMicros, long nowMicros) {
        peakMicros = Math.max(micros(nowMicros), lateMicros);
    }

    void forget() {
        peakMicros = 0;
    }

    long micros(long nowMicros) {
        for (; nowMicros - fadedAtMicros >= STEP_MICROS; fadedAtMicros += STEP_MICROS) {
            long usualMicros = Math.min(peakMicros, USUAL_MICROS);
            peakMicros -= usualMicros / USUAL_FADING + (peakMicros - usualMicros) / UNUSUAL_FADING;
        }
        return peakMicros;
    }
}
