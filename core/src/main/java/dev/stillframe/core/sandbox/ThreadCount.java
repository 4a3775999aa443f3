package dev.stillframe.core.sandbox;

import java.util.stream.Stream;

/**
 * A count for statistics, which the threads that run service code raise many times in each request. Each has a cache
 * line of its own, and takes no lock and makes no atomic step. Threads beyond the number of lines share one, and may then
 * lose a few counts.
 */
public final class ThreadCount {
    private static final int LINES = 16;

    /** One thread's part. The last fields keep its neighbours out of its cache line. */
    @SuppressWarnings("unused")
    public static final class Line {
        private long count;
        private long first, second, third, fourth, fifth;

        public void increment() {
            count++;
        }
    }

    private final Line[] lines = Stream.generate(Line::new).limit(LINES).toArray(Line[]::new);

    /** {@code meter} is the calling thread's. */
    public Line lineOf(Meter meter) {
        return lines[meter.number & (LINES - 1)];
    }

    public long sum() {
        return Stream.of(lines).mapToLong(line -> line.count).sum();
    }
}
