package dev.stillframe.server.lane;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Tells when the JVM has compiled what some load runs: that load has lasted a while, and its compilers have rested. */
final class Compilers {
    /** A compilation is counted when it ends, and few take longer than this. */
    private static final long SPAN_NANOS = 500_000_000;

    private final LongSupplier workedMillis;
    private long sinceNanos;
    private long sinceMillis;
    private int busySpans;

    Compilers(LongSupplier workedMillis, long nowNanos) {
        this.workedMillis = workedMillis;
        watchFrom(nowNanos);
    }

    static Compilers ofThisProcess() {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        return new Compilers(compilers == null ? () -> 0 : compilers::getTotalCompilationTime, System.nanoTime());
    }

    /** What came before says nothing, since there was no load. */
    void watchFrom(long nowNanos) {
        sinceNanos = nowNanos;
        sinceMillis = workedMillis.getAsLong();
    }

    /** Whether they have lately needed less than so many cores. */
    boolean haveRested(double cores, long nowNanos) {
        long spanNanos = nowNanos - sinceNanos;
        if (spanNanos < SPAN_NANOS) {
            return false;
        }
        boolean rested = (workedMillis.getAsLong() - sinceMillis) * 1e6 < cores * spanNanos;
        watchFrom(nowNanos);
        busySpans += rested ? 0 : 1;
        return rested;
    }

    /** For how many half seconds they have been found busy. */
    int busySpans() {
        return busySpans;
    }
}
