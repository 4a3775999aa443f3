package dev.stillframe.bench.live;

import dev.stillframe.bench.check.Hindsight;
import dev.stillframe.bench.draw.Shuffle;
import dev.stillframe.bench.draw.Zipf;
import dev.stillframe.bench.http.Fleet;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Shoppers;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.run.Companion;
import dev.stillframe.bench.workload.PageKind;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.bench.workload.UpdateKind;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.LocalCluster;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Plays a {@link Timetable} at a cluster's one reader. */
public final class LiveRun implements Companion {
    private static final int WATCHES_PER_THREAD = 5_000;

    /** Every user has it, and it never expires. */
    private static final int FIRST_SESSION = 1;

    private static final int HOT_USER = 0;

    /** Enough for the most connections that a node takes. */
    private static final int READER_HEAP_MB = 2_200;

    private static final int WATCHES_PER_HEAP_MB = 32;

    private final int watches;
    private final int perConnection;
    private final int lanes;
    private final Timetable timetable;
    private final LiveRecord record = new LiveRecord();
    private @Nullable EventLoopGroup loops;
    private long[] delaysMicros = {};

    public LiveRun(int watches, int perConnection, int lanes, int seconds) {
        this.watches = watches;
        this.perConnection = perConnection;
        this.lanes = lanes;
        this.timetable = new Timetable(seconds);
    }

    /** A workload's first phase, for as long as this needs it, with so many updates for each page. */
    public Workload background(Workload workload, double updates) {
        Phase first = workload.phases().getFirst();
        var phase = new Phase(timetable.hot().to(), 1, updates, 0, withoutDrift(first.traffic()), first.goals());
        return new Workload(workload.seed(), workload.warmupS(), workload.data(), List.of(phase), List.of(), null);
    }

    @Override
    public LocalCluster.Options readerOptions(LocalCluster.Options usual) {
        return new LocalCluster.Options(
                Math.max(READER_HEAP_MB, watches / WATCHES_PER_HEAP_MB),
                false,
                List.of("-XX:ActiveProcessorCount=" + lanes, "-Dstillframe.lanes=" + lanes));
    }

    @Override
    public void begin(Plan plan, Target target) {
        int threads = Math.clamp(watches / WATCHES_PER_THREAD, 1, 8);
        EventLoopGroup own = Fleet.newLoops(threads);
        loops = own;
        long originNanos = plan.originNanos();
        Function<List<Call.Page>, Tab> tabs = pages -> new Tab(pages, own.next(), target, originNanos);
        List<Call.Page> pages = draw(plan);
        List<Call.Page> ofOneUser = pages.stream()
                .map(page -> new Call.Page(page.kind(), HOT_USER, FIRST_SESSION, page.subject(), page.items()))
                .toList();
        // The warm-up has watches for its middle half, and then polls, so that the code for both is compiled.
        int quarterS = plan.workload().warmupS() / 4;
        record.warmupTabs.addAll(open(ofOneUser, tabs, -3 * quarterS, -quarterS - 1));
        changeHotRow(plan, own.next(), target, -2 * quarterS, new ArrayList<>());
        record.tabs.addAll(
                open(pages, tabs, timetable.bare().to(), timetable.watching().to()));
        record.hotTabs.addAll(open(
                ofOneUser, tabs, timetable.watching().to() + 1, timetable.hot().to()));
        changeHotRow(plan, own.next(), target, timetable.hot().from(), record.hotChanges);

        pages.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(watches, threads)))
                .forEach(some -> {
                    EventLoop loop = own.next();
                    var poller = new Poller(some, loop, new Fleet(loop, threads, target), originNanos);
                    poller.play(-quarterS, timetable.polling().to());
                    record.pollers.add(poller);
                });
    }

    @Override
    public void check(Hindsight hindsight) {
        Objects.requireNonNull(loops).shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        delaysMicros = record.check(hindsight, timetable.watching());
    }

    /** Returns whether every answer was right. */
    public boolean report(Results results, PrintWriter out) {
        return new LiveReport(results, record, timetable, out).print(delaysMicros);
    }

    /** Otherwise the hot writes would leave the watched pages, which would then cost less. */
    private static Phase.Traffic withoutDrift(Phase.Traffic usual) {
        return new Phase.Traffic(
                usual.pageMix(),
                usual.updateMix(),
                usual.fewestItems(),
                usual.mostItems(),
                usual.productSkew(),
                usual.userSkew(),
                0,
                usual.hotWrites(),
                usual.anonymous(),
                usual.readAfterWrite(),
                usual.runaway());
    }

    /** As the workload draws its product pages, but each product only once. */
    private List<Call.Page> draw(Plan plan) {
        Workload workload = plan.workload();
        var shoppers =
                new Shoppers(workload.seed(), plan.market(), workload.phases().getFirst());
        var users = new Zipf(
                workload.data().users(), workload.phases().getFirst().traffic().userSkew());
        Shuffle ranking = Shoppers.usersByRank(workload);
        var random = new SplittableRandom(workload.seed());
        Map<Integer, Call.Page> byProduct = new LinkedHashMap<>();
        while (byProduct.size() < watches) {
            if (shoppers.draw(random, 0, ranking.idAt(users.draw(random)), FIRST_SESSION) instanceof Call.Page page
                    && page.kind() == PageKind.PRODUCT) {
                byProduct.putIfAbsent(page.subject(), page);
            }
        }
        return List.copyOf(byProduct.values());
    }

    /** They open evenly from a time on, and close within a second. */
    private List<Tab> open(List<Call.Page> pages, Function<List<Call.Page>, Tab> maker, int fromS, int closeS) {
        List<Tab> tabs = pages.stream()
                .gather(Gatherers.windowFixed(perConnection))
                .map(maker)
                .toList();
        for (int i = 0; i < tabs.size(); i++) {
            double place = (double) i / tabs.size();
            tabs.get(i).keepOpen(fromS + place * Timetable.OPENING_S, closeS + place);
        }
        return tabs;
    }

    /** A login changes its user's row. The check takes these for another generator's updates. */
    private void changeHotRow(Plan plan, EventLoop loop, Target target, int fromS, List<LiveRecord.Change> changes) {
        long originNanos = plan.originNanos();
        var fleet = new Fleet(loop, 1, target);
        loop.execute(fleet::open);
        for (int i = 0; i < Timetable.HOT_CHANGES; i++) {
            var login = new Posted(
                    new Call.Update(UpdateKind.LOGIN, HOT_USER, 0, i),
                    "Idempotency-Key: " + plan.runPrefix() + "hot" + fromS + "." + i + "\r\n",
                    (answer, at) -> changes.add(new LiveRecord.Change(answer.frame(), (at - originNanos) / 1000)));
            long atNanos = originNanos + (fromS + (long) i * Timetable.HOT_GAP_S) * 1_000_000_000L;
            var _ = loop.schedule(
                    () -> fleet.send(login, System.nanoTime()), atNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }
}
