package dev.stillframe.server.lane;

import dev.stillframe.cluster.Member;
import dev.stillframe.core.reads.read.Rehearsal;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpListener;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.net.Tls;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All of a node's lanes, as the replica's thread sees them. */
public final class Lanes {
    /**
     * What every lane is made from.
     *
     * @param routes makes one lane's router
     * @param parser parses an update's argument, or gives null if that is to be done elsewhere
     * @param stuck is given each thread that the replica has given up on
     */
    public record Setup(
            URI url,
            Tls tls,
            Replica replica,
            Runnable wakeReplica,
            Function<HttpLane, Function<HttpRequest, Route>> routes,
            Function<Request, @Nullable Parsed> parser,
            Consumer<Thread> stuck) {}

    private static final int MOST_SURVEYED_CALLS = 5;

    private final Setup setup;
    private final HttpBudget budget;
    private final List<HttpLane> lanes;
    private final CallStats stats = new CallStats();
    private final LanesInUse inUse;
    private final HttpListener listener;

    public Lanes(int count, InetSocketAddress address, HttpBudget budget, Setup setup) {
        this.setup = setup;
        this.budget = budget;
        inUse = new LanesInUse(count, Compilers.ofThisProcess(), System.nanoTime());
        lanes = IntStream.range(0, count)
                .mapToObj(number -> new HttpLane("lane-" + number, setup, budget, inUse, stats))
                .toList();
        listener = new HttpListener(address, lanes.stream().map(HttpLane::http).toList(), inUse::count, budget);
        lanes.forEach(lane -> lane.workWith(lanes));
        lanes.forEach(lane -> lane.start(false));
        withoutClients("slow-lane").start(true);
        withoutClients("update-lane").start(true);
    }

    /** Gives a reader the lane on which it rehearses a release before a deployment's switch. */
    public void rehearseReleases() {
        withoutClients(RealJit.REHEARSAL_LANE).startRehearsing(setup.replica().releaseRehearsal()::openLane);
    }

    private HttpLane withoutClients(String name) {
        return new HttpLane(
                name, setup, budget, new LanesInUse(1, Compilers.ofThisProcess(), System.nanoTime()), stats);
    }

    /** The future fails if the port cannot be opened. */
    public CompletableFuture<Void> listen() {
        return CompletableFuture.runAsync(listener::listen, lanes.getFirst());
    }

    /** Lets the node rehearse, as a client of {@code self} that has this key. */
    public void rehearseAs(Member self, String key) {
        var rehearsals = new Rehearsals(setup, budget, self, key);
        Rehearsal.Player player = rehearsals.beforeServing(lanes.getFirst(), listener);
        setup.replica()
                .rehearsal()
                .playWith((reads, enough, done) -> player.play(reads, enough, perSecond -> {
                    inUse.expectClients(System.nanoTime());
                    done.accept(perSecond);
                }));
        setup.replica().quietRehearsal().playWith(rehearsals::whileServing);
    }

    /** Refuses new connections, and closes each of the others after its next reply. The time for those counts from {@code sinceNanos}. */
    public void drain(long sinceNanos) {
        listener.close();
        lanes.forEach(lane -> lane.execute(() -> lane.http().drain(sinceNanos)));
    }

    /** Has the lanes end their connections once those are quiet. */
    public void stop() {
        lanes.forEach(HttpLane::stop);
    }

    /** Also those that are between two lanes. */
    public boolean haveClients() {
        return listener.open() > 0;
    }

    /** What the console is shown of this node's calls. */
    public String briefReport() {
        return new String(stats.methods().report(MOST_SURVEYED_CALLS), StandardCharsets.UTF_8);
    }

    public CallStats.Totals calls() {
        return stats.totals(lanes.size());
    }

    public Map<Gauge, Long> gauges() {
        var gauges = new HashMap<>(listener.gauges());
        gauges.put(Gauge.LANES, (long) lanes.size());
        gauges.put(
                Gauge.LANES_GATHERING,
                lanes.stream()
                        .limit(inUse.count())
                        .filter(lane -> lane.http().gathering().periodNanos() > 0)
                        .count());
        gauges.put(Gauge.LANES_IN_USE, (long) inUse.count());
        return gauges;
    }
}
