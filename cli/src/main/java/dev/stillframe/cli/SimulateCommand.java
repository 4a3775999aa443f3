package dev.stillframe.cli;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.run.Coverage;
import dev.stillframe.simulator.run.MarketRun;
import dev.stillframe.simulator.run.Outcome;
import dev.stillframe.simulator.run.Run;
import dev.stillframe.simulator.run.Seeds;
import dev.stillframe.simulator.scale.SteadyLoad;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Runs whole clusters under faults, each from one seed, and checks every promise.",
        subcommands = {SimulateOverloadCommand.class, SimulateBystandersCommand.class},
        showDefaultValues = true)
final class SimulateCommand implements Callable<Integer> {
    private static final int SEEDS_PER_PROGRESS_LINE = 5_000;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
    long seeds = 1;

    @Option(names = "--from", paramLabel = "SEED", description = "The first seed.")
    long from = 1;

    @Option(names = "--threads", paramLabel = "N", description = "How many seeds to run at once.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "N", description = "Stop after this many seeds have failed.")
    int maxFailures = 1;

    @Option(names = "--market", description = "Use every feature on one table, through all of an operator's changes.")
    boolean market;

    @Option(names = "--trace", description = "Print every fault, call, change of role and block of one seed.")
    boolean trace;

    @Option(names = "--coverage", description = "Print how often things happened.")
    boolean showCoverage;

    private final Coverage coverage = new Coverage();
    private long ran;
    private long failed;
    private long excused;

    @Override
    public Integer call() {
        if (seeds < 1 || threads < 1 || (trace && seeds > 1)) {
            throw new ParameterException(
                    spec.commandLine(), "give at least 1 seed and 1 thread, and just 1 seed to trace");
        }
        long startNanos = System.nanoTime();
        if (trace) {
            Outcome outcome = run(from, line -> print("%s", line));
            print("plan: %s%ntrace hash: %016x", outcome.plan(), outcome.traceHash());
            outcome.excused().forEach(violation -> print("excused: %s", violation));
            report(outcome);
        } else {
            Seeds.run(seed -> run(seed, null), from, seeds, threads, outcome -> {
                report(outcome);
                return failed < maxFailures;
            });
        }
        if (showCoverage) {
            coverage.counts().forEach((name, count) -> print("%,15d %s", count, name));
        }
        print(
                "%d seeds from %d in %.1f s: %d failed. Stale reads excused by a suspension: %d.",
                ran, from, (System.nanoTime() - startNanos) / 1e9, failed, excused);
        return failed == 0 ? 0 : 1;
    }

    @Command(
            name = "scale",
            description = "Counts what each node sends in a second as a cluster grows.",
            showDefaultValues = true)
    void scale(
            @Option(names = "--groups", split = ",", defaultValue = "12,48,120", paramLabel = "G") List<Integer> sizes,
            @Option(names = "--replicas", defaultValue = "7", paramLabel = "R") int replicas,
            @Option(names = "--readers", defaultValue = "0.4", paramLabel = "N", description = "For each group.")
                    double readers,
            @Option(
                            names = "--reads",
                            defaultValue = "500",
                            paramLabel = "N",
                            description = "For each group and second.")
                    double reads,
            @Option(
                            names = "--updates",
                            defaultValue = "500",
                            paramLabel = "N",
                            description = "For each group and second.")
                    double updates,
            @Option(
                            names = "--shared",
                            description = "Put the replicas on shared nodes, 12 on each, and the readers apart.")
                    boolean shared,
            @Option(names = "--strike", description = "Kill a tenth of the nodes, and slow another tenth by 100 ms.")
                    boolean strike) {
        print(SteadyLoad.Report.HEADING);
        for (int groups : sizes) {
            int count = (int) Math.ceil(readers * groups);
            Topology topology = shared
                    ? SteadyLoad.sharedWithReaders(groups, replicas, count)
                    : SteadyLoad.withReaders(new Topology(groups, replicas), count);
            print(
                    "%s",
                    SteadyLoad.measure(topology, Limits.DEFAULTS, new SteadyLoad.Offer(reads, updates, strike), from)
                            .line());
        }
    }

    private Outcome run(long seed, @Nullable Consumer<String> lines) {
        return market ? MarketRun.of(seed, lines) : Run.of(seed, lines);
    }

    private void report(Outcome outcome) {
        ran++;
        excused += outcome.excused().size();
        coverage.add(outcome.coverage());
        if (!outcome.passed()) {
            failed++;
            print("seed %d failed: %s", outcome.seed(), outcome.violations().getFirst());
            print("    %d violations in %s", outcome.violations().size(), outcome.plan());
            print("    replay: stillframe simulate %s--from %d --trace", market ? "--market " : "", outcome.seed());
        }
        if (ran % SEEDS_PER_PROGRESS_LINE == 0 && ran < seeds) {
            print("%d seeds so far, %d failed", ran, failed);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void print(String format, Object... arguments) {
        spec.commandLine().getOut().println(String.format(Locale.ROOT, format, arguments));
    }
}
