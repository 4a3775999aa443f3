package dev.stillframe.cli;

import static dev.stillframe.cli.WorkloadOptions.requireWithin;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.scale.Cause;
import dev.stillframe.simulator.scale.OverloadReport;
import dev.stillframe.simulator.scale.OverloadRun;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        description = "Overloads clusters whose work takes time, and checks that they shed the excess and recover.",
        footer = "At 120 groups each cause takes minutes, and about 15 MiB of heap for each node.",
        showDefaultValues = true)
final class SimulateOverloadCommand implements Callable<Integer> {
    private static final int READER_CORES = 4;

    @Option(names = "--groups", split = ",", defaultValue = "12", paramLabel = "G")
    List<Integer> sizes = List.of();

    @Option(names = "--replicas", paramLabel = "R")
    int replicas = 5;

    @Option(names = "--readers", paramLabel = "N", description = "None of them votes.")
    int readers = 1;

    @Option(names = "--cause", split = ",", paramLabel = "CAUSE")
    List<Cause> causes = List.of(Cause.values());

    @Option(names = "--seed", paramLabel = "SEED")
    long seed = 1;

    @Override
    public Integer call() {
        sizes.forEach(groups -> requireWithin("--groups", groups, 1, Topology.MOST_GROUPS));
        requireWithin("--replicas", replicas, 1, Topology.MOST_REPLICAS);
        requireWithin("--readers", readers, 1, 100);
        boolean held = true;
        for (int groups : sizes) {
            Topology topology = new Topology(groups, replicas).withReadersApart(readers);
            for (Cause cause : causes) {
                System.out.printf("%s on %d groups%n", cause.name().toLowerCase(Locale.ROOT), groups);
                OverloadReport report = OverloadRun.play(topology, READER_CORES, cause, seed);
                System.out.printf("%s%n%n", report);
                held &= report.violations().isEmpty();
            }
        }
        return held ? 0 : 1;
    }
}
