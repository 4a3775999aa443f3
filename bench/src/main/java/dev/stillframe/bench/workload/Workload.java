package dev.stillframe.bench.workload;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole workload file. */
public record Workload(
        long seed,
        int warmupS,
        Data data,
        List<Phase> phases,
        List<Fault> listedFaults,
        @Nullable RandomFaults randomFaults) {
    /** Those that the file lists, and then those that the seed draws. A fault's number is its place here, from 1. */
    public List<Fault> faults() {
        return randomFaults == null
                ? listedFaults
                : Stream.concat(listedFaults.stream(), randomFaults.draw(seed, seconds()).stream())
                        .toList();
    }

    /** The judged part of a run. */
    public int seconds() {
        return phases.stream().mapToInt(Phase::seconds).sum();
    }

    /** The second at which a phase begins, counted from the end of the warm-up. */
    public int startOf(int phase) {
        return phases.subList(0, phase).stream().mapToInt(Phase::seconds).sum();
    }

    /** The phase of a second that is counted from the end of the warm-up. The first and last extend outward. */
    public int phaseAt(long second) {
        long end = 0;
        for (int phase = 0; phase < phases.size() - 1; phase++) {
            end += phases.get(phase).seconds();
            if (second < end) {
                return phase;
            }
        }
        return phases.size() - 1;
    }

    public Workload withSeed(long newSeed) {
        return new Workload(newSeed, warmupS, data, phases, listedFaults, randomFaults);
    }

    public Workload withWarmup(int seconds) {
        return new Workload(seed, seconds, data, phases, listedFaults, randomFaults);
    }

    public Workload scaled(double scale) {
        return new Workload(seed, warmupS, data.scaled(scale), phases, listedFaults, randomFaults);
    }

    /** Stretches or shrinks the phases and the listed faults alike, to about this many seconds. Random ones keep their pace. */
    public Workload lasting(int seconds) {
        double factor = (double) seconds / seconds();
        List<Phase> newPhases = phases.stream()
                .map(phase -> phase.lasting((int) Math.max(1, Math.round(phase.seconds() * factor))))
                .toList();
        List<Fault> newFaults =
                listedFaults.stream().map(fault -> fault.stretched(factor)).toList();
        return new Workload(seed, warmupS, data, newPhases, newFaults, randomFaults);
    }
}
