package dev.stillframe.simulator.scale;

import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Looks at the nodes once a second, to show where the work went. */
final class Strain {
    static final String HEADING =
            "thread %: reader, voters' mean, most; batches/group; links; rows fetched; voters' feeds";

    private record Key(String what, int node) {}

    private final SimulatedCluster cluster;
    private final Map<Key, Long> before = new HashMap<>();

    Strain(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Since the last look. */
    String look() {
        List<Machine> all = cluster.machines();
        List<Machine> readers =
                all.stream().filter(it -> it.settings().isReader()).toList();
        List<Machine> voters =
                all.stream().filter(it -> !it.settings().isReader()).toList();
        var voterMicros =
                rises("used", voters, it -> it.processor().usedMicros()).summaryStatistics();
        return String.format(
                Locale.ROOT,
                "%3d %3.0f %3d %6d %5d %7d %6d",
                rises("used", readers, it -> it.processor().usedMicros()).max().orElse(0) / 10_000,
                voterMicros.getAverage() / 10_000,
                voterMicros.getMax() / 10_000,
                rises("sent", all, it -> it.traffic().batchesSent()).sum()
                        / cluster.topology().groupCount(),
                all.stream().mapToInt(it -> it.processor().links()).sum() / 2,
                rises("fetched", all, it -> count(it, Counter.ROWS_FETCHED)).sum(),
                rises("followed", voters, it -> count(it, Counter.FEED_BLOCKS)).sum());
    }

    private static long count(Machine machine, Counter counter) {
        return machine.isUp() ? machine.replica().counters().get(counter) : 0;
    }

    private LongStream rises(String what, List<Machine> machines, ToLongFunction<Machine> total) {
        return machines.stream().mapToLong(machine -> {
            long now = total.applyAsLong(machine);
            Long earlier = before.put(new Key(what, machine.node()), now);
            return Math.max(0, now - (earlier == null ? 0 : earlier));
        });
    }
}
