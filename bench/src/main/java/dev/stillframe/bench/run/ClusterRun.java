package dev.stillframe.bench.run;

import dev.stillframe.bench.check.Checked;
import dev.stillframe.bench.check.ClusterCheck;
import dev.stillframe.bench.fault.Schedule;
import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.fault.Striker;
import dev.stillframe.bench.fill.Caller;
import dev.stillframe.bench.fill.Stocktake;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.log.Logs;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.tally.Timeline;
import dev.stillframe.bench.watch.Agreement;
import dev.stillframe.bench.watch.Subject;
import dev.stillframe.bench.watch.Watch;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.StaleFile;
import dev.stillframe.core.base.cluster.Topology;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark on a cluster that is running: fill it, follow its logs, play the load and the faults, let it settle, and
 * check.
 *
 * @param trustGaps whether to assume that blocks which were never followed, and are no longer kept, were empty
 */
public record ClusterRun(
        ClusterFolder folder,
        AdminClient admin,
        OptionalInt spread,
        boolean trustGaps,
        Footprint footprint,
        PrintWriter progress) {

    /** How long the logs must stay empty before an order that is still pending counts as stuck. */
    private static final Duration QUIET = Duration.ofSeconds(2);

    private static final Duration QUIET_AFTER_FAULTS = Duration.ofSeconds(5);
    private static final Duration READ_BACK_PATIENCE = Duration.ofSeconds(20);

    /** Deploys and fills, and follows the logs to their end, so that a run can go on from there. */
    public void fill(Workload workload) {
        new Startup(admin, folder.config(), progress).await(Share.WHOLE);
        stocktake().prepare(workload, spread, true);
        try (Logs logs = follow(Share.WHOLE)) {
            resume(logs);
        }
    }

    /** Without a striker, someone else applies the faults. */
    public Results run(Job job, @Nullable Striker striker) {
        return run(job, striker, Companion.NONE);
    }

    Results run(Job job, @Nullable Striker striker, Companion companion) {
        ClusterConfig config = folder.config();
        new Startup(admin, config, progress).await(job.generator());
        Market market =
                stocktake().prepare(job.workload(), spread, job.generator().equals(Share.WHOLE));
        Agreement agreement = new Agreement(config);
        Logs logs = follow(job.generator());
        List<Integer> asked = footprint.nodes(config.topology(), market.layout(), job.generator());
        long[] startHeights;
        Load load;
        List<Strike> strikes;
        List<String> problems = new ArrayList<>();
        try (logs) {
            startHeights = resume(logs);
            int oldGaps = logs.gaps().size();
            Target target = target(asked);
            Plan plan = job.plan(market);
            CompletableFuture<List<Strike>> striking = strike(plan, striker);
            if (footprint.logsAfter()) {
                // All logins go to one group, whose log would not last.
                logs.pauseAllBut(market.layout().groupOf(new Shard(Service.AUTH, 0)));
            }
            companion.begin(plan, target);
            load = Load.play(job, plan, target, watched(agreement, job.generator()), progress);
            strikes = striking.join();

            progress.println("waiting for orders to settle and replicas to converge");
            problems.addAll(agreement.awaitConvergence(
                    admin,
                    config.topology().spares().isEmpty()
                            ? config
                            : StaleFile.view(folder).config(),
                    job.generator()));
            if (footprint.logsAfter()) {
                // Copying is heavy, and must not delay the last orders.
                Watch.sleepUntil(
                        plan.origin().plusSeconds(plan.workload().seconds()).plus(QUIET_AFTER_FAULTS));
            }
            problems.addAll(logs.awaitQuiet(job.workload().faults().isEmpty() ? QUIET : QUIET_AFTER_FAULTS));
            logs.gaps().stream().skip(oldGaps).forEach(gap -> problems.add("the model is incomplete: " + gap));
        }

        progress.println("checking every page");
        Instant began = Instant.now();
        var storefront = new Caller(admin, asked.stream().map(config::member).toList(), READ_BACK_PATIENCE);
        var evidence = new ClusterEvidence(logs, startHeights, agreement, storefront);
        Checked checked = ClusterCheck.run(load.plan(), load.recording(), evidence, companion::check);
        evidence.problem().ifPresent(problems::add);
        return new Results(
                job.setup(load.plan(), config.topology(), footprint.anyNode(), config.tls()),
                List.of(load.report(checked, Duration.between(began, Instant.now()))),
                checked,
                job.workload().faults().isEmpty()
                        ? Timeline.NONE
                        : Timeline.of(load.recording(), asked, market.layout()),
                load.servers(),
                strikes,
                problems);
    }

    private Stocktake stocktake() {
        return new Stocktake(folder, admin, progress);
    }

    private Logs follow(Share generator) {
        return new Logs(admin, folder, stocktake().folder(), generator.index(), generator.of());
    }

    private long[] resume(Logs logs) {
        long[] heights = logs.catchUp();
        if (!logs.gaps().isEmpty() && !trustGaps) {
            throw new ClusterException(
                    "the model cannot know this cluster's state: " + logs.gaps().getFirst()
                            + ". Use a new cluster, or pass --trust-gaps if nothing has updated this one since the last run");
        }
        return heights;
    }

    private Target target(List<Integer> nodes) {
        ClusterConfig config = folder.config();
        var urls = nodes.stream().map(config::member).map(config::url).toList();
        Target all = config.tls()
                ? Target.secure(urls, folder.authorityCertificate(), folder.clientKey())
                : config.needsKeys() ? Target.plain(urls).withKey(folder.clientKey()) : Target.plain(urls);
        if (footprint.anyNode()) {
            return all;
        }
        // Clients ask the nodes that they call.
        var readersFirst = config.members().stream()
                .sorted(Comparator.comparing(member -> !config.topology().isReader(member.node())))
                .toList();
        return all.preferring(new Caller(admin, config.members()).readers())
                .routedBy(new Caller(admin, readersFirst).readerKeys());
    }

    /** A group's replicas go to one generator, which compares their digests. */
    private List<Subject> watched(Agreement agreement, Share generator) {
        ClusterConfig config = folder.config();
        Topology topology = config.topology();
        return config.members().stream()
                .filter(member -> generator.owns(
                        topology.isVoter(member.node()) ? topology.groupOf(member.node()) : member.node()))
                .map(member -> Subject.node(admin, config, member, agreement))
                .toList();
    }

    private CompletableFuture<List<Strike>> strike(Plan plan, @Nullable Striker striker) {
        return striker == null
                ? CompletableFuture.completedFuture(List.of())
                : CompletableFuture.supplyAsync(
                        () -> Schedule.play(
                                plan.workload(), plan.origin(), plan.market().layout(), striker, progress),
                        Thread::startVirtualThread);
    }
}
