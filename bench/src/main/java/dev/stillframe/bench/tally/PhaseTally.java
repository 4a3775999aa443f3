package dev.stillframe.bench.tally;

import java.util.Map;
import java.util.TreeMap;

/**
 * One phase's requests.
 *
 * @param pages by kind, with the pages that follow an update apart from the rest
 * @param staleness for each right page, how long before it was due the oldest update that it misses was acknowledged
 * @param failures of pages and updates, by code
 * @param runaways by the code that refused them
 */
public record PhaseTally(
        Map<String, Score> pages,
        Map<String, Score> updates,
        Score staleness,
        Map<Count, Long> counts,
        Map<String, Long> failures,
        Map<String, Long> runaways) {
    public static final String READ_AFTER_WRITE = "read_after_write";

    /** What else is counted. */
    public enum Count {
        SENT,
        SENT_LATE,
        PAGES_CHECKED,
        SUB_READS,
        STALE_PAGES,
        LEFT_OUT
    }

    public PhaseTally() {
        this(new TreeMap<>(), new TreeMap<>(), new Score(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    public long count(Count count) {
        return counts.getOrDefault(count, 0L);
    }

    void count(Count count, long amount) {
        counts.merge(count, amount, Long::sum);
    }

    PhaseTally add(PhaseTally other) {
        other.pages.forEach(
                (kind, score) -> pages.computeIfAbsent(kind, _ -> new Score()).add(score));
        other.updates.forEach(
                (kind, score) -> updates.computeIfAbsent(kind, _ -> new Score()).add(score));
        staleness.add(other.staleness);
        other.counts.forEach(this::count);
        other.failures.forEach((code, count) -> failures.merge(code, count, Long::sum));
        other.runaways.forEach((code, count) -> runaways.merge(code, count, Long::sum));
        return this;
    }
}
