package dev.stillframe.simulator;

import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.Arrays;

/**
 * Turns one process's work into time, by the {@link Price prices}. Only one simulated thread runs at a time, so whatever has
 * been counted since the last bill is the work of the thread that asks for the next.
 */
final class Meter {
    private static final Price[] PRICES = Price.values();

    /** Code starts this many times slower, and the excess falls to a third with each {@link #WARMING_MICROS} spent in it. */
    private static final double COLD_FACTOR = 8;

    private static final double WARMING_MICROS = 400_000;

    private final Timeline timeline;
    private final Counters counters;
    private final int cores;
    private final long[] counted = new long[PRICES.length];
    private final double[] spentMicros = new double[Price.Code.values().length];
    private final double[] factors = new double[spentMicros.length];

    /** By thread. */
    private long[] busyUntil = {};

    private double owedMicros;

    Meter(Timeline timeline, Counters counters, int cores) {
        this.timeline = timeline;
        this.counters = counters;
        this.cores = cores;
        chill();
    }

    /** Returns the number of a new thread. */
    int addThread() {
        busyUntil = Arrays.copyOf(busyUntil, busyUntil.length + 1);
        return busyUntil.length - 1;
    }

    void chill() {
        Arrays.fill(spentMicros, 0);
        Arrays.fill(factors, COLD_FACTOR);
    }

    void warm(Price.Code code) {
        spentMicros[code.ordinal()] = Double.POSITIVE_INFINITY;
        factors[code.ordinal()] = 1;
    }

    void charge(Price price, long times) {
        double micros = price.micros * (double) times * factors[price.code.ordinal()];
        spentMicros[price.code.ordinal()] += micros;
        owedMicros += micros;
    }

    /** The processor time of the work since the last bill. */
    long owedMicros() {
        for (Price price : PRICES) {
            if (price.counter != null) {
                long count = counters.get(price.counter);
                charge(price, count - counted[price.ordinal()]);
                counted[price.ordinal()] = count;
            }
        }
        return (long) owedMicros;
    }

    /** Gives that work to a thread, which shares the cores with those that are busy now. */
    StepCost bill(int thread) {
        long cpuMicros = owedMicros();
        owedMicros -= (double) cpuMicros;
        for (int code = 0; code < factors.length; code++) {
            factors[code] = 1 + (COLD_FACTOR - 1) * StrictMath.exp(-spentMicros[code] / WARMING_MICROS);
        }
        long now = timeline.nowMicros();
        int busy = 1;
        for (int other = 0; other < busyUntil.length; other++) {
            busy += other != thread && busyUntil[other] > now ? 1 : 0;
        }
        long elapsedMicros = cpuMicros * Math.max(busy, cores) / cores;
        busyUntil[thread] = now + elapsedMicros;
        return new StepCost(cpuMicros, elapsedMicros);
    }
}
