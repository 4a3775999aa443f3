package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.host.Jit;
import java.util.function.BooleanSupplier;

/** This process's compilers. */
public final class RealJit implements Jit {
    public static final Jit INSTANCE = new RealJit();

    static final String REHEARSAL_LANE = "rehearsal-lane";

    private static final double RESTING_CORES = 0.25;

    /** A compilation is counted when it ends, and one that yields to clients can take a second. */
    private static final long REST_NANOS = 1_500_000_000;

    private RealJit() {}

    @Override
    public BooleanSupplier watch() {
        Compilers compilers = Compilers.ofThisProcess();
        return new BooleanSupplier() {
            private long busyNanos = System.nanoTime();
            private int busySpans;

            @Override
            public boolean getAsBoolean() {
                long nowNanos = System.nanoTime();
                boolean rested = compilers.haveRested(RESTING_CORES, nowNanos);
                busyNanos = compilers.busySpans() > busySpans ? nowNanos : busyNanos;
                busySpans = compilers.busySpans();
                return rested && nowNanos - busyNanos >= REST_NANOS;
            }
        };
    }

    @Override
    public void yieldToClients(boolean bulkToo) {
        Priorities.OF_PROCESS.yieldToClients(bulkToo);
    }
}
