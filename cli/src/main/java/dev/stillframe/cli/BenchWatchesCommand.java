package dev.stillframe.cli;

import static dev.stillframe.cli.WorkloadOptions.requireWithin;

import dev.stillframe.bench.live.LiveRun;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.run.Footprint;
import dev.stillframe.bench.run.Job;
import dev.stillframe.bench.run.LocalRun;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.bench.workload.WorkloadFile;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.runtime.call.Consistency;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "watches",
        description =
                "Measures watches of product pages at one reader, beside the peak's traffic, and against polling.",
        footer = "It starts a cluster of its own, and exits 0 only if every answer was right.")
final class BenchWatchesCommand implements Callable<Integer> {
    @Option(names = "--watches", paramLabel = "N", description = "Each is of another product. Default: 20,000.")
    int watches = 20_000;

    @Option(names = "--per-connection", paramLabel = "N", description = "Watches in each stream. Default: 2.")
    int perConnection = 2;

    @Option(names = "--rate", paramLabel = "N", description = "Other pages a second. Default: 10,000.")
    double rate = 10_000;

    @Option(names = "--updates", paramLabel = "N", description = "Updates a second. Default: 6,000.")
    double updates = 6_000;

    @Option(names = "--scale", paramLabel = "X", description = "Multiplies products, users and sellers. Default: 0.1.")
    double scale = 0.1;

    @Option(names = "--groups", paramLabel = "G", description = "Groups of three replicas. Default: 3.")
    int groups = 3;

    @Option(names = "--lanes", paramLabel = "N", description = "The cores that the reader is told it has. Default: 4.")
    int lanes = 4;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "To watch, to poll and to do neither, each. Default: 15.")
    int seconds = 15;

    @Option(names = "--warmup", paramLabel = "S", description = "Default: 40.")
    int warmup = 40;

    @Override
    public Integer call() {
        requireWithin("--scale", scale, 0.001, 100);
        Workload peak = WorkloadFile.read(Installation.current().home().resolve("peak.toml"))
                .scaled(scale);
        requireWithin("--watches, at this scale,", watches, 1, peak.data().products() / 2.0);
        requireWithin("--per-connection", perConnection, 1, WatchRequest.MOST_READS);
        requireWithin("--rate", rate, 1, 1e6);
        requireWithin("--updates", updates, 1, 1e6);
        requireWithin("--groups", groups, 1, 12);
        requireWithin("--lanes", lanes, 1, 64);
        requireWithin("--seconds", seconds, 1, 600);
        requireWithin("--warmup", warmup, 16, 600);
        var live = new LiveRun(watches, perConnection, lanes, seconds);
        Workload played = live.background(peak.withWarmup(warmup), updates / rate);
        var job = new Job("peak.toml", played, Map.of(), rate, scale, Consistency.FRAME, Share.WHOLE, null, 0, true);
        ClusterPlan plan = ClusterPlan.loopback(groups, 3, 7000).withReaders(1).withReaderHosts(List.of("127.0.0.1"));
        var progress = new PrintWriter(System.err, true, System.err.charset());
        Results results = new LocalRun(plan, 1, new LocalCluster.Options(0, false), false, Footprint.USUAL, progress)
                .run(job, live);
        return live.report(results, new PrintWriter(System.out, true, System.out.charset())) ? 0 : 1;
    }
}
