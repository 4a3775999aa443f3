package dev.stillframe.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that also counts the time for which its machine was suspended. {@link System#nanoTime} does not, so
 * a replica would wake believing that it had just heard from its leader, and serve old state. A jump of the wall clock
 * is only the cue to ask the kernel, so a wrong wall clock moves nothing. Any thread may read it.
 */
final class Uptime {
    /** Well above the kernel's resolution of 10 ms, and well below any limit on staleness that allows for a pause. */
    private static final long LEAST_SLEEP_MICROS = 100_000;

    private final LongSupplier awakeMicros;
    private final LongSupplier wallMicros;
    private final LongSupplier sinceBootMicros;
    private final long bootLeadMicros;
    private volatile long wallLeadMicros;
    private volatile long sleptMicros;

    /** {@code sinceBootMicros} gives 0 where the kernel does not say. */
    Uptime(LongSupplier awakeMicros, LongSupplier wallMicros, LongSupplier sinceBootMicros) {
        this.awakeMicros = awakeMicros;
        this.wallMicros = wallMicros;
        this.sinceBootMicros = sinceBootMicros;
        // The clocks are read in this order, and later in the other, so that a pause between them is never taken for
        // sleep.
        long awake = awakeMicros.getAsLong();
        long sinceBoot = sinceBootMicros.getAsLong();
        this.bootLeadMicros = sinceBoot == 0 ? Long.MAX_VALUE / 2 : sinceBoot - awake;
        this.wallLeadMicros = wallMicros.getAsLong() - awake;
    }

    static Uptime ofThisMachine() {
        // System.nanoTime may be negative, so count from a day before the start.
        long originNanos = System.nanoTime() - 86_400_000_000_000L;
        return new Uptime(
                () -> (System.nanoTime() - originNanos) / 1000,
                () -> System.currentTimeMillis() * 1000,
                Uptime::sinceBoot);
    }

    long micros() {
        long awake = awakeMicros.getAsLong();
        long wallLead = wallMicros.getAsLong() - awake;
        if (Math.abs(wallLead - wallLeadMicros) >= LEAST_SLEEP_MICROS) {
            countSleep(wallLead);
        }
        return awake + sleptMicros;
    }

    /** The cue is cleared last, so that no other thread passes it by and reads the old time. */
    private synchronized void countSleep(long wallLead) {
        long slept = sinceBootMicros.getAsLong() - awakeMicros.getAsLong() - bootLeadMicros;
        if (slept - sleptMicros >= LEAST_SLEEP_MICROS) {
            sleptMicros = slept;
        }
        wallLeadMicros = wallLead;
    }

    /** Linux's CLOCK_BOOTTIME. */
    private static long sinceBoot() {
        try {
            return (long) (Double.parseDouble(
                            Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0])
                    * 1e6);
        } catch (IOException | NumberFormatException _) {
            return 0;
        }
    }
}
