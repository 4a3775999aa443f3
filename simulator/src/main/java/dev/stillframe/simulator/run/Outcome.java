package dev.stillframe.simulator.run;

import dev.stillframe.history.check.Violation;
import java.util.List;

/**
 * How a seed's run ended.
 *
 * @param traceHash the same in every run of this seed on this code
 * @param excused the stale reads that followed a suspension of which there was no sign
 */
public record Outcome(
        long seed, Plan plan, long traceHash, List<Violation> violations, List<Violation> excused, Coverage coverage) {

    public boolean passed() {
        return violations.isEmpty();
    }
}
