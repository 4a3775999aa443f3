package dev.stillframe.core.sandbox;

/**
 * What static initializers are charged for and do not take of the heap. A character costs two bytes of every budget, but the JVM
 * keeps a text of Latin-1 characters in one byte each. One wider character widens all that it is joined to, so after the first nothing is saved.
 */
public final class NarrowText {
    private static final char LAST_NARROW = 0xFF;

    private final long mostCreditBytes;
    private long savedBytes;
    private boolean widened;

    /** {@code mostCreditBytes} is what a balance lacks of the initializers' budget because the heap is short. */
    public NarrowText(long mostCreditBytes) {
        this.mostCreditBytes = mostCreditBytes;
    }

    public long savedBytes() {
        return savedBytes;
    }

    /** The part of that which has been added to the balance. */
    public long creditBytes() {
        return Math.min(savedBytes, mostCreditBytes);
    }

    /** Hears that so many characters, all from this text, are about to be paid for. Returns what the balance gains or loses. */
    long note(CharSequence text, long count) {
        long before = creditBytes();
        // Any other kind may be service code, which must not run for this.
        boolean plain = text instanceof String || text instanceof StringBuilder;
        widened = widened || !plain || text.chars().anyMatch(each -> each > LAST_NARROW);
        savedBytes = widened ? 0 : savedBytes + Math.clamp(count, 0, Integer.MAX_VALUE);
        return creditBytes() - before;
    }
}
