package dev.stillframe.bench.report;

import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.bench.workload.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * What the faults cost.
 *
 * @param elections those won, handovers included
 * @param calmElections terms that a group began while none of its replicas was struck or recovering
 * @param byKind the faults of each kind and choice of victims, together
 */
public record Recovery(long elections, long calmElections, Map<String, Kind> byKind, List<Aftermath> faults) {
    /** A replica that has been started again may decline the lead for 30 s, and is then handed it back. */
    private static final double HAND_BACK_S = 35;

    private static final double LOOK_S = 1;

    /** Like faults. Their requests are added up, and the worst second is the worst of all. */
    public record Kind(
            int faults,
            long badSeconds,
            Range updatesResumedMs,
            Range readyS,
            Aftermath.Requests elsewhere,
            Aftermath.Requests atVictims) {
        static Kind of(List<Aftermath> faults) {
            return new Kind(
                    faults.size(),
                    faults.stream().mapToLong(Aftermath::badSeconds).sum(),
                    Range.of(faults, Aftermath::updatesResumedMs),
                    Range.of(faults, Aftermath::readyS),
                    faults.stream().map(Aftermath::elsewhere).reduce(Aftermath.Requests.NONE, Aftermath.Requests::plus),
                    faults.stream()
                            .map(Aftermath::atVictims)
                            .reduce(Aftermath.Requests.NONE, Aftermath.Requests::plus));
        }
    }

    /** Of an even number, the median is the higher of the middle two. */
    public record Range(double least, double median, double most) {
        static Range of(List<Aftermath> faults, ToDoubleFunction<Aftermath> figure) {
            double[] sorted = faults.stream().mapToDouble(figure).sorted().toArray();
            return new Range(sorted[0], sorted[sorted.length / 2], sorted[sorted.length - 1]);
        }
    }

    static Recovery of(Results results, Costs costs) {
        List<Fault> planned = results.setup().workload().faults();
        List<Aftermath> faults = new ArrayList<>();
        results.strikes().stream()
                .filter(strike -> !strike.spared())
                .collect(Collectors.groupingBy(Strike::fault, TreeMap::new, Collectors.toList()))
                .forEach((number, strikes) -> faults.add(Aftermath.of(results, planned.get(number - 1), strikes)));
        Map<String, Kind> byKind = new TreeMap<>();
        faults.stream()
                .collect(Collectors.groupingBy(Aftermath::what))
                .forEach((what, like) -> byKind.put(what, Kind.of(like)));
        long calm = results.nodes().stream().collect(Collectors.groupingBy(Usage::group)).values().stream()
                .mapToLong(group -> calmElections(group, faults, results.setup().originMs()))
                .sum();
        return new Recovery(costs.counters().getOrDefault("elections_won", 0L), calm, byKind, faults);
    }

    private static long calmElections(List<Usage> group, List<Aftermath> faults, long originMs) {
        List<Aftermath> own = faults.stream()
                .filter(fault -> group.stream().anyMatch(node -> fault.victims().contains(node.process())))
                .toList();
        List<Usage.Sighting> sightings = group.stream()
                .flatMap(node -> node.sightings().stream())
                .sorted(Comparator.comparingLong(Usage.Sighting::atMs))
                .toList();
        long term = 0;
        long calm = 0;
        for (Usage.Sighting seen : sightings) {
            double atS = (double) (seen.atMs() - originMs) / 1000;
            if (term > 0
                    && seen.term() > term
                    && atS > LOOK_S
                    && own.stream().noneMatch(fault -> explains(fault, atS))) {
                calm += seen.term() - term;
            }
            term = Math.max(term, seen.term());
        }
        return calm;
    }

    private static boolean explains(Aftermath fault, double atS) {
        return atS >= fault.atS() - LOOK_S && atS <= fault.endedS() + fault.readyS() + HAND_BACK_S;
    }
}
