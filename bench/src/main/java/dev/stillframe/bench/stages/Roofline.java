package dev.stillframe.bench.stages;

import java.util.function.LongSupplier;

/**
 * What this machine takes for the two things that the limits are made of.
 *
 * @param missNanos a line from main memory, while as many others are on their way as the core allows
 */
record Roofline(double cycleNanos, double missNanos) {
    private static final int ROUNDS = 6;
    private static final int STEPS = 1 << 21;
    private static final int MEMORY_BITS = 30;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** A multiplication that waits for the last, and an exclusive or. */
    private static final int STEP_CYCLES = 4;

    static Roofline measure() {
        byte[] memory = new byte[1 << MEMORY_BITS];
        return new Roofline(leastNanos(Roofline::multiply) / STEP_CYCLES, leastNanos(() -> miss(memory)));
    }

    private static double leastNanos(LongSupplier steps) {
        long least = Long.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            long began = System.nanoTime();
            // Using the result keeps the compiler from leaving the work out.
            long result = steps.getAsLong();
            least = Math.min(least, System.nanoTime() - began + (result & 1));
        }
        return (double) least / STEPS;
    }

    private static long multiply() {
        long value = System.nanoTime();
        for (int step = 0; step < STEPS; step++) {
            value = value * MULTIPLIER ^ step;
        }
        return value;
    }

    private static long miss(byte[] memory) {
        long sum = 0;
        for (int step = 0; step < STEPS; step++) {
            sum += memory[(int) ((step * MULTIPLIER) >>> (Long.SIZE - MEMORY_BITS))];
        }
        return sum;
    }
}
