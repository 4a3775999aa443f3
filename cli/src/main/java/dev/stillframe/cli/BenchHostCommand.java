package dev.stillframe.cli;

import dev.stillframe.bench.run.HostRun;
import dev.stillframe.cluster.ClusterException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "host", description = "Runs one host's nodes, and strikes them on a workload's schedule.")
final class BenchHostCommand implements Callable<Integer> {
    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--host", required = true, paramLabel = "NAME", description = "As the cluster file spells it.")
    String host = "";

    @Option(
            names = "--fault-record",
            required = true,
            paramLabel = "FILE",
            description = "Written after the last fault.")
    Path record = Path.of("");

    @Option(names = "--spread", paramLabel = "N", description = "The one that Quillmarket is deployed with.")
    int spread = 1;

    @Option(
            names = "--heap-mb",
            paramLabel = "MB",
            description = "Each node's heap. Default: by the scale, or a lone node's own.")
    int heapMb;

    @Override
    public Integer call() {
        WorkloadOptions.requireWithin("--spread", spread, 1, BenchCommand.MAX_SPREAD);
        Instant start = workload.start();
        if (start == null) {
            throw new ClusterException("a host needs the generators' --start-at");
        }
        var progress = new PrintWriter(System.err, true, System.err.charset());
        new HostRun(cluster.open(), host, spread, heapMb, progress).run(workload.workload(), start, record);
        return 0;
    }
}
