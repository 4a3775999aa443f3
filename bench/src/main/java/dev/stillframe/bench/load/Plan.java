package dev.stillframe.bench.load;

import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.core.runtime.call.Consistency;
import java.time.Duration;
import java.time.Instant;

/**
 * What one generator is to play.
 *
 * @param rate the base rate of the whole run, in pages a second
 * @param start when the warm-up starts, which also tells this run's idempotency keys from any other's
 */
public record Plan(
        Workload workload, Market market, double rate, Consistency consistency, Share generator, Instant start) {

    /** When the warm-up ends. Phases, faults and visits count their time from here. */
    public Instant origin() {
        return start.plusSeconds(workload.warmupS());
    }

    /** The origin as a {@link System#nanoTime}. */
    public long originNanos() {
        return Duration.between(Instant.now(), origin()).toNanos() + System.nanoTime();
    }

    /** How the idempotency keys of all generators begin. */
    public String runPrefix() {
        return "b" + Long.toString(start.toEpochMilli(), Character.MAX_RADIX) + ".";
    }

    /** How this generator's keys begin. The lane, a dot and the serial follow. */
    public String keyPrefix() {
        return runPrefix() + generator.index() + ".";
    }
}
