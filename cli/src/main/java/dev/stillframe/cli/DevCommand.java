package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.StaleFile;
import dev.stillframe.core.base.cluster.Version;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "dev",
        description = "Runs a whole cluster on loopback until interrupted. Creates its folder, or resumes it.")
final class DevCommand implements Callable<Integer> {
    @Mixin
    ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--heap-mb",
            paramLabel = "MB",
            description = "The heap for each replica or reader. Default: an equal share of half this machine's memory.")
    @Nullable
    Integer heapMegabytes;

    @Mixin
    TuningOptions tuning = new TuningOptions();

    @Override
    public Integer call() throws InterruptedException {
        ClusterFolder folder = ClusterFolder.exists(shape.dir)
                ? StaleFile.mendFromDisks(ClusterFolder.open(shape.dir))
                : shape.plan(List.of("127.0.0.1"), List.of(), List.of(), ShapeOptions.USUAL)
                        .create(shape.dir);
        ClusterConfig config = folder.config();
        shape.requireMatch(config);
        if (!config.members().stream().map(Member::host).allMatch(Member::isLoopback)) {
            throw new ClusterException(shape.dir + " has nodes on other hosts. Start each with `stillframe node`");
        }
        if (folder.recordedVersion() < Version.OLDEST) {
            System.err.println("This cluster is of an earlier release. Its nodes will wait for `stillframe upgrade"
                    + " --cluster " + shape.dir + "`, so run that in another terminal.");
        }
        int heap = heapMegabytes != null ? heapMegabytes : Foreground.heapShareMegabytes(folder);
        var options = new LocalCluster.Options(heap, tuning.allowFaults)
                .withStoreMegabytes(tuning.storeMegabytes())
                .withLinkDelayMicros(tuning.linkDelayMicros());
        try (LocalCluster cluster = Foreground.start(folder, options, () -> {})) {
            System.out.printf(
                    "ready: %d groups of %d at %s (logs in %s; Ctrl-C stops it)%n",
                    config.topology().groupNumbers().size(),
                    config.topology().replicas(),
                    config.url(config.processes().getFirst()),
                    cluster.logFile(0).getParent());
            Foreground.watch(cluster);
        }
        return 0;
    }
}
