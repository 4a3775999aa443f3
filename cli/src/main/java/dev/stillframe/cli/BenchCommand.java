package dev.stillframe.cli;

import static dev.stillframe.cli.WorkloadOptions.requireWithin;

import dev.stillframe.bench.fault.Striker;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.run.ClusterRun;
import dev.stillframe.bench.run.Footprint;
import dev.stillframe.bench.run.Job;
import dev.stillframe.bench.run.LocalRun;
import dev.stillframe.bench.run.PeerRun;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.runtime.call.Consistency;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Plays a workload against Quillmarket, and checks every page. Exits 0 only if every rule held.",
        subcommands = {
            BenchCallsCommand.class,
            BenchStagesCommand.class,
            BenchWatchesCommand.class,
            BenchMergeCommand.class,
            BenchHostCommand.class
        })
final class BenchCommand implements Callable<Integer> {
    static final int MAX_SPREAD = 100;

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--rate", paramLabel = "N", description = "The base rate of the whole run, in pages a second.")
    @Nullable
    Double rate;

    @Option(names = "--consistency", paramLabel = "MODE", description = "frame (the default), fresh or replicated.")
    Consistency consistency = Consistency.FRAME;

    @Option(names = "--spread", paramLabel = "N", description = "Multiplies the shards, if bench deploys.")
    @Nullable
    Integer spread;

    @Option(names = "--generator", paramLabel = "I/N", description = "Be generator I, from 0, of N that share the run.")
    String generator = "0/1";

    @Option(names = "--threads", paramLabel = "N", description = "The generator's threads. Default: by the rate.")
    int threads;

    // It shows what callers pay that do not find the readers: 691 µs of CPU a page against 478. It is off since the
    // clients find them. Turn it on to size a cluster behind a load balancer. See journal/engine.md.
    @Option(names = "--any-node", description = "Spread calls over all nodes alike, as a plain load balancer would.")
    boolean anyNode;

    // It halved the pages' median and p99 at the peak (2.5 and 12.8 ms, against 5.5 and 26.8). It is off since the
    // clients share connections, and a page then takes 120 µs of CPU against 141. Turn it on to size a cluster behind
    // an HTTP/1.1 proxy. See journal/shared-connections.md.
    @Option(
            names = "--unshared",
            description = "Send one call at a time on each connection, as through an HTTP/1.1 proxy.")
    boolean unshared;

    @Mixin
    ReportOptions ending = new ReportOptions();

    @ArgGroup(exclusive = false, heading = "%nOn a new cluster on this machine (the default):%n")
    @Nullable
    Local local;

    @ArgGroup(exclusive = false, heading = "%nOn a running cluster:%n")
    @Nullable
    Running running;

    @ArgGroup(exclusive = false, heading = "%nOn another system with the same calls and data:%n")
    @Nullable
    Peer peer;

    private final PrintWriter progress = new PrintWriter(System.err, true, System.err.charset());

    static final class Local {
        @Option(names = "--groups", paramLabel = "G", description = "Default: 12.")
        int groups = 12;

        @Option(names = "--replicas", paramLabel = "R", description = "Default: 7.")
        int replicas = 7;

        @Option(names = "--readers", paramLabel = "N", description = "Default: as for init.")
        @Nullable
        Integer readers;

        @Option(names = "--readers-apart", description = "Give no reader a vote.")
        boolean readersApart;

        @ArgGroup(exclusive = false)
        TuningOptions tuning = new TuningOptions();

        @ArgGroup(exclusive = false)
        LayoutOptions layout = new LayoutOptions();

        @Option(
                names = "--heap-mb",
                paramLabel = "MB",
                description = "The heap for each replica or reader. Default: by the workload.")
        int heapMb;

        @Option(names = "--tls", description = "Use TLS and keys, as a cluster off loopback does.")
        boolean tls;

        @Option(names = "--keep", description = "Leave its folder, with the nodes' logs.")
        boolean keep;
    }

    static final class Running {
        @Option(
                names = "--cluster",
                paramLabel = "DIR",
                description = "Filled first, if need be. Default: $STILLFRAME_CLUSTER.")
        Path folder = Path.of(System.getenv().getOrDefault("STILLFRAME_CLUSTER", ""));

        @Option(names = "--fill-only", description = "Deploy and fill, and play nothing.")
        boolean fillOnly;

        @Option(names = "--inject", description = "Apply lag, partition, late and deploy, on nodes that allow faults.")
        boolean inject;

        // It saves a new fill after a long pause between runs. It is off since an update in the gap would make right
        // pages seem wrong. Turn it on if nothing has updated the cluster since the last run. See journal/benchmark.md.
        @Option(
                names = "--trust-gaps",
                description = "Assume that blocks no longer kept since the last run were empty.")
        boolean trustGaps;

        @Option(names = "--spare", split = ",", paramLabel = "SERVICE", description = "Send its group no requests.")
        List<String> spared = List.of();

        // It spares the replicas the rendering of their logs under load. It is off since their heaps must then hold the
        // whole run's logs, or it goes unchecked. Turn it on when many generators share a run. See journal/scale.md.
        @Option(names = "--logs-after", description = "Copy the logs after the load. Raise log_heap_percent to fit.")
        boolean logsAfter;
    }

    static final class Peer {
        @Option(names = "--urls", required = true, split = ",", paramLabel = "URL", description = "Its servers.")
        List<URI> urls = List.of();

        @Option(names = "--pids", split = ",", paramLabel = "PID", description = "The processes whose CPU counts.")
        List<Long> pids = List.of();
    }

    @Override
    public Integer call() {
        require(
                (local == null ? 0 : 1) + (running == null ? 0 : 1) + (peer == null ? 0 : 1) <= 1,
                "--cluster, --urls and the options for a new cluster exclude each other");
        if (local == null && peer == null && running == null && System.getenv("STILLFRAME_CLUSTER") != null) {
            running = new Running();
        }
        require(
                running == null || !running.folder.toString().isEmpty(),
                "the options for a running cluster need --cluster");
        requireWithin("--spread", spread, 1, MAX_SPREAD);
        ending.requireWritable();
        if (running != null && running.fillOnly) {
            ClusterFolder folder = ClusterFolder.open(running.folder);
            try (var admin = new AdminClient(folder)) {
                clusterRun(running, folder, admin).fill(workload.workload());
            }
            return 0;
        }
        Job job = job();
        Results results = running != null
                ? onRunning(running, job)
                : peer != null ? new PeerRun(peer.urls, peer.pids, progress).run(job) : onLocal(job);
        return ending.conclude(results, new PrintWriter(System.out, true, System.out.charset()));
    }

    private Job job() {
        var played = workload.workload();
        if (rate == null) {
            throw new ClusterException("give the base rate in pages a second, such as --rate 2000");
        }
        requireWithin("--rate", rate, 0.001, 1e8);
        requireWithin("--threads", threads, 0, 256);
        require(generator.matches("\\d{1,4}/\\d{1,4}"), "--generator must be like 0/4, not " + generator);
        String[] parts = generator.split("/", 2);
        var share = new Share(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
        require(share.index() < share.of(), "generators count from 0, so there is no " + generator);
        require(
                share.of() == 1 || (workload.start() != null && ending.results != null),
                "generators that share a run need the same --start-at, and a --results file each");
        return new Job(
                workload.name(),
                played,
                workload.overrides(),
                rate,
                workload.scale,
                consistency,
                share,
                workload.start(),
                threads,
                !unshared);
    }

    private Results onLocal(Job job) {
        require(job.generator().of() == 1, "generators that share a run need --cluster");
        Local shape = Objects.requireNonNullElseGet(local, Local::new);
        ClusterPlan plan = shape.layout
                .applyTo(ClusterPlan.loopback(shape.groups, shape.replicas, 7000))
                .withReaders(shape.readers)
                .withReaderHosts(shape.readersApart ? List.of("127.0.0.1") : List.of());
        return new LocalRun(
                        shape.tls ? plan.withTls() : plan,
                        Objects.requireNonNullElse(spread, 1),
                        new LocalCluster.Options(shape.heapMb, false)
                                .withStoreMegabytes(shape.tuning.storeMegabytes())
                                .withLinkDelayMicros(shape.tuning.linkDelayMicros()),
                        shape.keep,
                        new Footprint(Set.of(), false, anyNode),
                        progress)
                .run(job);
    }

    private Results onRunning(Running options, Job job) {
        ClusterFolder folder = ClusterFolder.open(options.folder);
        try (var admin = new AdminClient(folder)) {
            Striker striker = options.inject ? Striker.ofAll(admin, folder.config(), null) : null;
            var faults = job.workload().faults();
            require(
                    striker == null
                            || (faults.stream().allMatch(striker::canApply)
                                    && job.generator().index() == 0),
                    "--inject is for generator 0, and for lag, partition, late and deploy only. `bench host` applies every kind");
            require(
                    faults.isEmpty() || striker != null || !ending.faultRecords.isEmpty() || ending.results != null,
                    "this workload has faults. Apply them with `bench host` or yourself, and pass --fault-record");
            return clusterRun(options, folder, admin).run(job, striker);
        }
    }

    private ClusterRun clusterRun(Running options, ClusterFolder folder, AdminClient admin) {
        OptionalInt wanted = spread == null ? OptionalInt.empty() : OptionalInt.of(spread);
        Set<Service> spared = options.spared.stream()
                .map(name -> Service.named(name)
                        .orElseThrow(() -> new ClusterException("Quillmarket has no service '" + name + "'")))
                .collect(Collectors.toSet());
        return new ClusterRun(
                folder, admin, wanted, options.trustGaps, new Footprint(spared, options.logsAfter, anyNode), progress);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new ClusterException(otherwise);
        }
    }
}
