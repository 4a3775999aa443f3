package dev.stillframe.bench.report;

import dev.stillframe.bench.check.Checked;
import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.tally.Timeline;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.cluster.ClusterException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that one or more generators know about a run.
 *
 * @param timeline kept only for a workload with faults
 * @param nodes what each server process did. Each is watched by one generator
 * @param problems broken rules other than wrong answers, such as replicas that did not converge
 */
public record Results(
        Setup setup,
        List<GeneratorReport> generators,
        Checked checked,
        Timeline timeline,
        List<Usage> nodes,
        List<Strike> strikes,
        List<String> problems) {

    public static Results merge(List<Results> parts) {
        Setup setup = parts.getFirst().setup();
        for (Results part : parts) {
            if (!part.setup().equals(setup)) {
                throw new ClusterException("these reports are not of one run:\n" + setup + "\n" + part.setup());
            }
        }
        List<GeneratorReport> generators = joined(parts, Results::generators);
        if (generators.stream().map(GeneratorReport::index).distinct().count() < generators.size()) {
            throw new ClusterException("one generator's report is given twice");
        }
        Checked checked = new Checked();
        for (Results part : parts) {
            checked = checked.add(part.checked());
        }
        return new Results(
                setup,
                generators,
                checked,
                parts.stream().map(Results::timeline).reduce(Timeline.NONE, Timeline::plus),
                joined(parts, Results::nodes),
                joined(parts, Results::strikes).stream().distinct().toList(),
                joined(parts, Results::problems).stream().distinct().toList());
    }

    public Results withStrikes(List<Strike> more) {
        List<Strike> all =
                Stream.concat(strikes.stream(), more.stream()).distinct().toList();
        return new Results(setup, generators, checked, timeline, nodes, all, problems);
    }

    public Results withProblems(List<String> more) {
        List<String> all = Stream.concat(problems.stream(), more.stream()).toList();
        return new Results(setup, generators, checked, timeline, nodes, strikes, all);
    }

    /** Whether every generator's part is here. */
    public boolean coversRun() {
        return generators.size() == setup.generators();
    }

    private static <T> List<T> joined(List<Results> parts, Function<Results, List<T>> field) {
        return parts.stream().map(field).flatMap(List::stream).toList();
    }
}
