package dev.stillframe.server.lane;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpListener;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.net.Tls;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** All of a node's lanes, as the replica's thread sees them. */
public final class Lanes {
    /** How often a lane that may be stuck is looked at. */
    public static final long CHECK_NANOS = 25_000_000;

    /** Past this, a slow read keeps its lane until it is overdue. */
    private static final int MOST_RELIEVED_THREADS = 16;

    /**
     * What every lane is made from.
     *
     * @param routes makes one lane's router
     * @param engines opens a lane's engine, given the way to wake its thread
     * @param slowEngine the same, for the lane that has the long reads
     */
    public record Setup(
            Tls tls,
            Limits limits,
            Function<HttpLane, Function<HttpRequest, Route>> routes,
            Function<Runnable, Engine> engines,
            Function<Runnable, Engine> slowEngine) {}

    private final SlowReads slowReads = new SlowReads();
    private final List<HttpLane> lanes;
    private final HttpListener listener;
    private final List<Watchdog> watchdogs;
    private final Watchdog slowWatchdog;
    private long checkedNanos = System.nanoTime();
    private boolean watchful;

    /** Starts to listen. */
    public Lanes(int count, InetSocketAddress address, HttpBudget budget, Setup setup) {
        lanes = IntStream.range(0, count)
                .mapToObj(number -> new HttpLane("lane-" + number, setup.engines(), setup, budget, slowReads))
                .toList();
        listener = new HttpListener(address, lanes.stream().map(HttpLane::http).toList(), budget);
        watchdogs = lanes.stream()
                .map(lane -> new Watchdog(lane, setup.limits(), slowReads))
                .toList();
        var slow = new HttpLane("slow-lane", setup.slowEngine(), setup, budget, slowReads);
        slowWatchdog = new Watchdog(slow, setup.limits(), slowReads);
    }

    /**
     * Looks for lanes that are stuck. It rides on the replica's turns, so an idle lane wakes nobody.
     *
     * @param stuck is given each thread that is still in service code after its read's deadline
     * @return whether to call again within {@link #CHECK_NANOS}
     */
    public boolean watch(long nowNanos, Consumer<Thread> stuck) {
        if (nowNanos - checkedNanos >= CHECK_NANOS) {
            checkedNanos = nowNanos;
            watchful = slowWatchdog.check(nowNanos, false, stuck);
            for (Watchdog watchdog : watchdogs) {
                watchful |= watchdog.check(nowNanos, relievedThreads() < MOST_RELIEVED_THREADS, stuck);
            }
        }
        return watchful;
    }

    /** Lets calls that have stalled run again. */
    public void codeChanged() {
        slowReads.forget();
    }

    /** Refuses new connections, and closes each of the others after its next reply. */
    public void drain() {
        listener.close();
        lanes.forEach(lane -> lane.execute(() -> lane.http().drain(System.nanoTime())));
    }

    /** Has the lanes end once their clients are quiet. */
    public void stop() {
        lanes.forEach(HttpLane::stop);
    }

    public boolean haveStopped() {
        return lanes.stream().allMatch(HttpLane::hasStopped);
    }

    public CallStats.Totals calls() {
        return CallStats.sum(lanes.stream().map(HttpLane::stats).toList());
    }

    public Map<String, Long> gauges() {
        var gauges = new HashMap<String, Long>();
        for (HttpLane lane : lanes) {
            lane.http().gauges().forEach((name, value) -> gauges.merge(name, value, Long::sum));
            gauges.merge("queued_reads", (long) lane.queuedReads(), Long::sum);
        }
        gauges.put("lanes", (long) lanes.size());
        gauges.put("slow_reads", (long) relievedThreads());
        return gauges;
    }

    private int relievedThreads() {
        int threads = slowWatchdog.relievedThreads();
        for (Watchdog watchdog : watchdogs) {
            threads += watchdog.relievedThreads();
        }
        return threads;
    }
}
