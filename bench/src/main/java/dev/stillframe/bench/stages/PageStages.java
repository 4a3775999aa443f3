package dev.stillframe.bench.stages;

import com.sun.management.ThreadMXBean;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Chain;
import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.Source;
import dev.stillframe.core.reads.chain.StoreSource;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.sandbox.ServiceThread;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.DoubleStream;

/** Runs a workload's pages over a reader's store, from the argument's JSON to the answer's, and checks each answer. */
public final class PageStages {

    private static final int GROUPS_PER_SPREAD = 12;

    private static final long ROUND_NANOS = 250_000_000;
    private static final int ROUNDS_PER_SECOND = 4;
    private static final long MEMORY_BYTES = 1L << 30;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Store store;
    private final PageTraffic traffic;
    private final Counters counters = new Counters();
    private final Chains chains;
    private final Tokens tokens;
    private long served;
    private long calls;
    private long jsonBytes;

    private PageStages(FilledMarket filled, int groups, PageTraffic traffic) {
        var settings =
                new Settings(new Topology(groups, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], MEMORY_BYTES);
        Source source = new StoreSource(filled.store.cursor(), filled.catalog, true, new Reuse(filled.store));
        this.store = filled.store;
        this.traffic = traffic;
        this.chains = new Chains(settings, source, new Memory(settings), counters, () -> 0, ServiceLog.STANDARD);
        this.tokens = new Tokens(settings::secrets);
    }

    /** Warms up, times and profiles, for so many seconds each. */
    public static void run(Path quillmarket, Workload workload, int spread, int seconds, PrintWriter out)
            throws IOException, InvalidApplication, InterruptedException {
        Roofline roofline = Roofline.measure();
        var market = new Market(workload.seed(), workload.data(), new Layout(GROUPS_PER_SPREAD * spread, spread));

        var filled = new FilledMarket(Files.readAllBytes(quillmarket), market);
        var traffic = new PageTraffic(filled, market, workload.phases().getFirst());
        System.gc();
        out.printf(
                Locale.ROOT,
                "%,d products in %,d MiB. A cycle takes %.2f ns here, and an overlapped miss %.1f ns.%n",
                market.data().products(),
                filled.store.usedBytes() >> 20,
                roofline.cycleNanos(),
                roofline.missNanos());
        var lane = new FutureTask<>(() -> {
            new PageStages(filled, market.layout().groups(), traffic)
                    .report(roofline, seconds * ROUNDS_PER_SECOND, out);
            return true;
        });
        new ServiceThread("lane", lane).start();
        try {
            lane.get();
        } catch (ExecutionException e) {
            throw new ClusterException("a page failed: " + e.getCause(), e);
        }
    }

    private void report(Roofline roofline, int rounds, PrintWriter out) throws IOException {
        time(1);
        store.hashIndexes().buildAll();
        out.printf(
                Locale.ROOT,
                "Hash indexes take %,d MiB more.%n",
                store.hashIndexes().sizeBytes() >> 20);
        time(rounds);
        long warm = served;
        long reused = counters.get(Counter.CALLS_REUSED);
        long read = counters.get(Counter.ROWS_READ);
        long allocated = THREADS.getCurrentThreadAllocatedBytes();
        double[] nanos = time(rounds);
        allocated = (THREADS.getCurrentThreadAllocatedBytes() - allocated) / (served - warm);
        double rows = (double) (counters.get(Counter.ROWS_READ) - read) / (served - warm);
        out.printf(
                Locale.ROOT,
                "A page makes %.0f calls, of which %.0f are reused. It reads %.0f rows and ranges, writes %,.0f bytes and allocates %,d.%n",
                perPage(calls),
                (double) (counters.get(Counter.CALLS_REUSED) - reused) / (served - warm),
                rows,
                perPage(jsonBytes),
                allocated);
        out.printf(
                Locale.ROOT,
                "Its quickest round took %.2f us a page, and its slowest %.2f. Kept results take %,d MiB.%n",
                nanos[0] / 1e3,
                nanos[rounds - 1] / 1e3,
                store.results().usedBytes() >> 20);
        List<Stage> stages = stages(roofline, perPage(calls), rows, perPage(jsonBytes));
        Stage.print("A PAGE", stages, Stage.shares(stages, () -> time(rounds)), nanos[rounds / 2], out);
    }

    /** A row lies on two lines of memory. The cycles are estimates of the least work, which journal/engine.md explains. */
    private static List<Stage> stages(Roofline roofline, double calls, double rows, double jsonBytes) {
        double cycle = roofline.cycleNanos();
        return List.of(
                new Stage("This command's check of the answer", "CheckedPage\\.", 0),
                new Stage("JSON in", "Arguments\\.bind", 300 * cycle),
                new Stage("JSON out", "Chain\\.toJson", jsonBytes / 2 * cycle),
                new Stage(
                        "Waiting for rows sought ahead",
                        "(Cursor|ResultReader)\\.(expect|prefetch)",
                        2 * rows * roofline.missNanos()),
                new Stage("Lookups and scans", "reads\\.store\\.", 20 * rows * cycle),
                new Stage("Planning what to seek", "reads\\.prefetch\\.", 10 * rows * cycle),
                new Stage("Checks between services", "Codec\\.(admit|isolate)|passesAsItIs", 4 * calls * cycle),
                new Stage("Keys, and decoding rows", "core\\.codec\\.|run\\.Tables\\.", 35 * rows * cycle),
                new Stage("Calls, metering, the application", "", 45 * calls * cycle));
    }

    private double perPage(long total) {
        return (double) total / served;
    }

    /** This thread's processor time for a page in each round, least first. */
    private double[] time(int rounds) {
        return DoubleStream.generate(this::round).limit(rounds).sorted().toArray();
    }

    private double round() {
        long first = served;
        long nanos = 0;
        for (long end = System.nanoTime() + ROUND_NANOS; System.nanoTime() < end; ) {
            List<CheckedPage> pages = traffic.next();
            long began = THREADS.getCurrentThreadCpuTime();
            pages.forEach(this::serve);
            nanos += THREADS.getCurrentThreadCpuTime() - began;
            served += pages.size();
        }
        return (double) nanos / (served - first);
    }

    private void serve(CheckedPage page) {
        var terms = new Terms(traffic.frame(), Long.MAX_VALUE, Trail.outside(""), Budget.of(Limits.DEFAULTS));
        Chain chain = chains.start(
                terms, Extras.NONE, catalog -> Arguments.bind(page.request(), catalog, Limits.DEFAULTS, 0), () -> {});
        try {
            if (chain.advance() != Chain.Progress.ENDED || chain.failure() != null) {
                throw new ClusterException("it has no result: " + chain.failure());
            }
            byte[] json = chain.toJson(out -> tokens.writeJson(chain.heights(), traffic.frame(), out));
            page.check(json, chain.subReads());
            calls += chain.subReads();
            jsonBytes += json.length;
        } catch (Refusal e) {
            throw new ClusterException("its answer was refused: " + e.getMessage(), e);
        } finally {
            chain.close();
        }
    }
}
