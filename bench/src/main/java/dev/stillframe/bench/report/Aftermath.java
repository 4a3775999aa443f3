package dev.stillframe.bench.report;

import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.tally.Timeline.Ending;
import dev.stillframe.bench.tally.Timeline.Mark;
import dev.stillframe.bench.workload.Fault;
import dev.stillframe.core.base.cluster.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What one fault cost, from the second in which it struck until its victims were ready again. Times compare a host's
 * wall clock with a generator's. One that never came is infinite.
 *
 * @param updatesResumedMs from the strike until an update that was due after it was acknowledged, in the slowest of the
 *     struck groups. It includes the wait for such an update to arrive
 * @param readyS from the fault's end until the last victim reported that it was ready, rounded up to a look
 * @param badSeconds see {@link BadSeconds}
 * @param elsewhere the requests that went to the other nodes
 */
public record Aftermath(
        int fault,
        String what,
        List<String> victims,
        double atS,
        double endedS,
        double updatesResumedMs,
        double readyS,
        long badSeconds,
        Requests elsewhere,
        Requests atVictims) {
    /** An update that is due sooner after the strike could be served before the signal lands, or by a difference of clocks. */
    private static final long SIGNAL_MS = 20;

    /**
     * Some nodes' requests.
     *
     * @param unsent those for which the node took no connection, which are not among the failed
     */
    public record Requests(long pages, long failedPages, long failedUpdates, long unsent, double worstSecondP99Ms) {
        static final Requests NONE = new Requests(0, 0, 0, 0, 0);

        static Requests ofSecond(List<Mark> marks) {
            double[] pagesMs = marks.stream()
                    .filter(Mark::isPage)
                    .mapToDouble(mark -> mark.ending() == Ending.ANSWERED
                            ? (double) mark.latencyMicros() / 1000
                            : Double.POSITIVE_INFINITY)
                    .sorted()
                    .toArray();
            return new Requests(
                    pagesMs.length,
                    marks.stream()
                            .filter(mark -> mark.ending() == Ending.FAILED && mark.isPage())
                            .count(),
                    marks.stream()
                            .filter(mark -> mark.ending() == Ending.FAILED && !mark.isPage())
                            .count(),
                    marks.stream()
                            .filter(mark -> mark.ending() == Ending.UNSENT)
                            .count(),
                    pagesMs.length == 0 ? 0 : pagesMs[Math.ceilDiv(99 * pagesMs.length, 100) - 1]);
        }

        Requests plus(Requests other) {
            return new Requests(
                    pages + other.pages,
                    failedPages + other.failedPages,
                    failedUpdates + other.failedUpdates,
                    unsent + other.unsent,
                    Math.max(worstSecondP99Ms, other.worstSecondP99Ms));
        }
    }

    /** {@code strikes} are those of one fault, without the spared. */
    static Aftermath of(Results results, Fault fault, List<Strike> strikes) {
        Setup setup = results.setup();
        Topology topology = setup.topology();
        List<String> names = strikes.stream().map(Strike::node).sorted().toList();
        Set<Integer> victims = IntStream.range(0, topology.nodes())
                .filter(node -> names.contains(topology.nodeName(node)))
                .boxed()
                .collect(Collectors.toSet());
        long atMs = strikes.stream().mapToLong(Strike::fromMs).min().orElseThrow() - setup.originMs();
        long endedMs = strikes.stream().mapToLong(Strike::toMs).max().orElseThrow() - setup.originMs();
        double readyS = fault.kind() == Fault.Kind.DEPLOY
                ? 0
                : strikes.stream()
                        .mapToDouble(strike -> readyS(results, strike))
                        .reduce(0, Math::max);
        int first = (int) Math.max(0, atMs / 1000);
        int last = (int)
                Math.min((double) endedMs / 1000 + readyS + 1, setup.workload().seconds() - 1);

        Requests elsewhere = Requests.NONE;
        Requests atVictims = Requests.NONE;
        Map<Integer, Double> resumedMs = new HashMap<>();
        victims.stream()
                .flatMap(node -> topology.groupsOn(node).stream())
                .forEach(group -> resumedMs.put(group, Double.POSITIVE_INFINITY));
        for (int second = first; second <= last; second++) {
            List<Mark> marks = results.timeline().second(second);
            elsewhere = elsewhere.plus(Requests.ofSecond(marks.stream()
                    .filter(mark -> !victims.contains(mark.node()))
                    .toList()));
            atVictims = atVictims.plus(Requests.ofSecond(
                    marks.stream().filter(mark -> victims.contains(mark.node())).toList()));
            for (Mark mark : marks) {
                if (mark.ending() == Ending.ANSWERED && mark.dueMs() >= atMs + SIGNAL_MS) {
                    resumedMs.computeIfPresent(
                            mark.updatedGroup(), (_, ms) -> Math.min(ms, mark.endMs() - (double) atMs));
                }
            }
        }
        return new Aftermath(
                strikes.getFirst().fault(),
                fault.what(),
                names,
                (double) atMs / 1000,
                (double) endedMs / 1000,
                resumedMs.values().stream().reduce(0.0, Math::max),
                readyS,
                BadSeconds.of(results, fault),
                elsewhere,
                atVictims);
    }

    /** A shared node is ready when the last of its replicas is. */
    private static double readyS(Results results, Strike strike) {
        return results.nodes().stream()
                .filter(node -> node.process().equals(strike.node()))
                .mapToDouble(node -> node.sightings().stream()
                        .filter(seen -> seen.ready() && seen.atMs() >= strike.toMs())
                        .mapToDouble(seen -> (double) (seen.atMs() - strike.toMs()) / 1000)
                        .findFirst()
                        .orElse(Double.POSITIVE_INFINITY))
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
