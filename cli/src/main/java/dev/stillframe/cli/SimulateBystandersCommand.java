package dev.stillframe.cli;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.scale.Bystanders;
import dev.stillframe.simulator.scale.Trouble;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "bystanders",
        description = "Troubles one group, and times the calls that touch it and those that do not.",
        showDefaultValues = true)
final class SimulateBystandersCommand implements Runnable {
    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Option(names = "--groups", paramLabel = "G", description = "How many groups of 3, beside 2 readers.")
    int groups = 12;

    @Option(names = "--group", paramLabel = "N", description = "The number of the group to trouble.")
    int group = 1;

    @Option(names = "--trouble", split = ",", paramLabel = "KIND", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Trouble> troubles = List.of(Trouble.values());

    @Option(names = "--seconds", paramLabel = "S", description = "How long each lasts.")
    int seconds = 5;

    @Option(names = "--seed", paramLabel = "SEED", description = "What fixes the run.")
    long seed = 1;

    @Override
    public void run() {
        if (groups < 2 || groups > Topology.MOST_GROUPS || group < 0 || group >= groups || seconds < 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "give 2 to " + Topology.MOST_GROUPS + " groups, the number of one of them, and at least 1 second");
        }

        PrintWriter out = spec.commandLine().getOut();
        Topology topology = new Topology(groups, 3).withReadersApart(2);
        for (Trouble trouble : troubles) {
            out.printf(Locale.ROOT, "%-24s %16s %7s%n", nameOf(trouble), "p50, p99 (ms)", "failed");
            Bystanders.measure(topology, trouble, group, seconds * 1_000_000L, seed)
                    .forEach((kind, figures) -> out.printf(
                            Locale.ROOT, "  %-22s %16s %7d%n", nameOf(kind), figures.latency(), figures.failures()));
            out.flush();
        }
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
