package dev.stillframe.cli;

import dev.stillframe.bench.stages.BlockStages;
import dev.stillframe.bench.stages.FeedStages;
import dev.stillframe.bench.stages.PageStages;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.bench.workload.WorkloadFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Installation;
import dev.stillframe.core.app.InvalidApplication;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "stages",
        description = "Prints what each stage of a page, or of a block, costs here, beside the hardware's limit.",
        footer = "A page needs no cluster, and at scale 1 about 8 GiB of memory.")
final class BenchStagesCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "WORKLOAD.toml", description = "Its first phase. Default: peak.toml.")
    @Nullable
    Path file;

    @Option(names = "--scale", paramLabel = "X", description = "Multiplies products, users and sellers. Default: 1.")
    double scale = 1;

    @Option(names = "--spread", paramLabel = "N", description = "Multiplies the shards, and the 12 groups. Default: 1.")
    int spread = 1;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "To warm up, to time and to profile, each. Default: 5.")
    int seconds = 5;

    @Option(
            names = "--blocks",
            paramLabel = "DIR",
            description = "Instead, watch the blocks of the cluster in this folder, while you load it.")
    @Nullable
    Path cluster;

    @Option(names = "--feed", description = "Instead, time how fast a reader applies changed rows.")
    boolean feed;

    @Override
    public Integer call() throws IOException, InvalidApplication, InterruptedException {
        WorkloadOptions.requireWithin("--scale", scale, 0.001, 100);
        WorkloadOptions.requireWithin("--seconds", seconds, 1, 600);
        WorkloadOptions.requireWithin("--spread", spread, 1, 80);
        var out = new PrintWriter(System.out, true, System.out.charset());
        if (cluster != null) {
            BlockStages.run(ClusterFolder.open(cluster), seconds, out);
            return 0;
        }
        Installation home = Installation.current();
        Workload workload = WorkloadFile.read(file == null ? home.home().resolve("peak.toml") : file);

        if (feed) {
            FeedStages.run(home.application("quillmarket"), workload.scaled(scale), spread, seconds, out);
            return 0;
        }
        PageStages.run(home.application("quillmarket"), workload.scaled(scale), spread, seconds, out);
        SocketStages.run(seconds, out);
        return 0;
    }
}
