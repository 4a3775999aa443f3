package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.NodeLayout;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.drill.Drill;
import dev.stillframe.drill.Report;
import dev.stillframe.drill.Scenario;
import dev.stillframe.drill.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "drill",
        description = "Records calls to real processes while they suffer faults, and checks every promise.",
        showDefaultValues = true)
final class DrillCommand implements Callable<Integer> {
    /** Each of probe's 24 cells lives in one group, and a group needs two for calls that stay inside it. */
    private static final int MOST_GROUPS = 12;

    private static final int MOST_CALLS_PER_SECOND = 10_000;
    private static final int HEAP_MEGABYTES = 256;

    /** Small, so that checkpoints are taken and logs are cut throughout a drill. */
    private static final int CHECKPOINT_BYTES = 128 << 10;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Parameters(
            paramLabel = "SCENARIO",
            description = "The scenarios to play, in order. Default: all. See --list.",
            showDefaultValue = Visibility.NEVER)
    List<String> names = new ArrayList<>();

    @Option(names = "--list", description = "Describe the scenarios.")
    boolean list;

    @Option(names = "--random", description = "Play random scenarios, in several groups at once, for --seconds.")
    boolean random;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description =
                    "Deploy probe to a running cluster, and play only the load for --seconds. You apply the faults, and end them.")
    @Nullable
    Path running;

    @Option(names = "--seconds", paramLabel = "N", description = "The length of a drill with --random or --cluster.")
    int seconds = 60;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the choice of faults.")
    long seed = 1;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Calls a second, not counting retries, follow-ups and bursts of reads.")
    int rate = 200;

    @Option(names = "--groups", paramLabel = "G", description = "Groups to start.")
    int groups = 4;

    @Option(names = "--replicas", paramLabel = "R", description = "Replicas in each.")
    int replicas = 3;

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    // It finds a follower that computes differently at the first block. It is off since clusters run without it, as it
    // took 31% more CPU. Turn it on to seek such a difference. See journal/outcomes.md.
    @Option(names = "--reproduce-all", description = "Have every follower reproduce every block.")
    boolean reproduceAll;

    @Option(names = "--patience", paramLabel = "SECONDS", description = "How long a recovery may take.")
    int patienceSeconds = 60;

    @Option(names = "--record", paramLabel = "FILE", description = "Save every call and block as JSON lines.")
    @Nullable
    Path recordFile;

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        if (list) {
            Stream.of(Scenario.values()).forEach(it -> System.out.printf("%-22s %s%n", it.label(), it.description()));
            return 0;
        }
        require(rate >= 1 && rate <= MOST_CALLS_PER_SECOND, "the rate must be from 1 to " + MOST_CALLS_PER_SECOND);
        require(seconds >= 1 && patienceSeconds >= 1, "--seconds and --patience must be at least 1");
        require(
                Stream.of(random, running != null, !names.isEmpty())
                                .filter(given -> given)
                                .count()
                        <= 1,
                "give only one of scenarios, --random and --cluster");
        var options = new Drill.Options(rate, seed, Duration.ofSeconds(patienceSeconds), this::narrate);
        Report report = running == null
                ? onOwnCluster(options)
                : Drill.underOperator(ClusterFolder.open(running), Duration.ofSeconds(seconds), options);
        report.print(System.out::println);
        if (recordFile != null) {
            report.save(recordFile);
        }
        return report.passed() ? 0 : 1;
    }

    private Report onOwnCluster(Drill.Options options) throws IOException {
        require(
                groups >= 2 && groups <= MOST_GROUPS && replicas >= 3,
                "a drill needs 2 to " + MOST_GROUPS + " groups of at least 3");
        Script script = random
                ? Script.random(Duration.ofSeconds(seconds))
                : Script.of(
                        names.isEmpty()
                                ? List.of(Scenario.values())
                                : names.stream().map(this::scenario).toList());
        Limits limits = Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, CHECKPOINT_BYTES);
        int sharedNodes = NodeLayout.sharedNodes(
                layout.layout, layout.nodes, ClusterPlan.shape(groups, replicas), List.of("127.0.0.1"));
        ClusterFolder folder = Drill.plan(groups, replicas, sharedNodes)
                .withLimits(reproduceAll ? limits.with(Limit.REPRODUCE_ALL_MS, 0) : limits)
                .create(Files.createTempDirectory("stillframe-drill"));
        narrate("the cluster is in " + folder.path() + ", which is kept unless the drill passes");
        Report report;
        try (LocalCluster cluster =
                Foreground.start(folder, new LocalCluster.Options(HEAP_MEGABYTES, true), () -> {})) {
            report = Drill.of(cluster, script, options);
        }
        if (report.passed()) {
            folder.delete();
        } else {
            report.save(folder.path().resolve("record.jsonl"));
        }
        return report;
    }

    private Scenario scenario(String name) {
        return Stream.of(Scenario.values())
                .filter(scenario -> scenario.label().equals(name))
                .findFirst()
                .orElseThrow(() -> new ParameterException(
                        spec.commandLine(), "there is no scenario '" + name + "': --list shows them"));
    }

    private void narrate(String line) {
        System.err.printf(Locale.ROOT, "%7.2f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    }

    private void require(boolean condition, String mistake) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), mistake);
        }
    }
}
