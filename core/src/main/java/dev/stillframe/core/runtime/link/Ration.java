package dev.stillframe.core.runtime.link;

import java.util.concurrent.atomic.AtomicLong;

/** Time that is earned as it passes, and may be saved for a while. Any thread may call this. */
public final class Ration {
    /** More is forgiven, so that refusals end soon after their cause. */
    private static final long MOST_DEBT_MICROS = 600_000;

    private final long savedMicros;
    /** It lies in the past while there is some to spare. */
    private final AtomicLong spentUntil = new AtomicLong(Long.MIN_VALUE);

    public Ration(long savedMicros) {
        this.savedMicros = savedMicros;
    }

    public boolean hasRoom(long now) {
        return spentUntil.get() <= now;
    }

    /** A negative amount is given back. */
    public void spend(long micros, long now) {
        spentUntil.updateAndGet(until -> Math.min(Math.max(until, now - savedMicros) + micros, now + MOST_DEBT_MICROS));
    }
}
