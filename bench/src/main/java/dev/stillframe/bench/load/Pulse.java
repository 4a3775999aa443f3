package dev.stillframe.bench.load;

import dev.stillframe.bench.market.Call;
import java.io.PrintWriter;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** A line every few seconds on how the load is going. Nothing in it has been checked yet. */
final class Pulse {
    private static final int SECONDS = 5;
    private static final long LONGEST_MICROS = 60_000_000;

    private final long originNanos;
    private final PrintWriter out;
    private final Recorder pageMicros = new Recorder(LONGEST_MICROS, 2);
    private final Recorder updateMicros = new Recorder(LONGEST_MICROS, 2);
    private final Map<String, LongAdder> failures = new ConcurrentSkipListMap<>();

    Pulse(long originNanos, PrintWriter out) {
        this.originNanos = originNanos;
        this.out = out;
    }

    long originNanos() {
        return originNanos;
    }

    void add(Visit visit) {
        if (visit.call() instanceof Call.Runaway) {
            return;
        }
        if (visit.reply() instanceof Reply.Failure failure) {
            failures.computeIfAbsent(failure.code(), _ -> new LongAdder()).increment();
        } else {
            (visit.call() instanceof Call.Page ? pageMicros : updateMicros)
                    .recordValue(Math.min(visit.latencyMicros(), LONGEST_MICROS));
        }
    }

    void printUntil(CompletableFuture<?> end) {
        while (!end.thenApply(_ -> true)
                .completeOnTimeout(false, SECONDS, TimeUnit.SECONDS)
                .join()) {
            Histogram pages = pageMicros.getIntervalHistogram();
            out.printf(
                    "%5d s: %,7d pages/s, p50 %.1f ms, p99 %.1f ms; updates' p99 %.1f ms; %s%n",
                    TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - originNanos),
                    pages.getTotalCount() / SECONDS,
                    (double) pages.getValueAtPercentile(50) / 1000,
                    (double) pages.getValueAtPercentile(99) / 1000,
                    (double) updateMicros.getIntervalHistogram().getValueAtPercentile(99) / 1000,
                    takeFailures());
        }
    }

    private String takeFailures() {
        StringJoiner line = new StringJoiner(", ", "failed: ", "").setEmptyValue("0 failed");
        failures.forEach((code, adder) -> {
            long count = adder.sumThenReset();
            if (count > 0) {
                line.add("%,d %s".formatted(count, code));
            }
        });
        return line.toString();
    }
}
