package dev.stillframe.server.lane;

import dev.stillframe.cluster.Member;
import dev.stillframe.core.reads.read.QuietRehearsal;
import dev.stillframe.core.reads.read.Rehearsal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpListener;
import dev.stillframe.server.lane.RehearsalClient.Callers;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays a node's rehearsals, each on a thread and a port of its own. For the replica's thread. */
final class Rehearsals {
    /** Code that has never met another lane is compiled again when it does. */
    private static final int BACKSTAGE_LANES = 2;

    /** Lanes that no client reaches. */
    private record Backstage(HttpLane first, HttpListener listener) {}

    private final Lanes.Setup setup;
    private final HttpBudget budget;
    private final Member self;
    private final String key;
    private final Counters counters;
    private @Nullable Backstage backstage;

    Rehearsals(Lanes.Setup setup, HttpBudget budget, Member self, String key) {
        this.setup = setup;
        this.budget = budget;
        this.self = self;
        this.key = key;
        this.counters = setup.replica().counters();
    }

    /** Plays on the lanes that clients will use. */
    Rehearsal.Player beforeServing(HttpLane first, HttpListener listener) {
        return (reads, enough, done) -> play(
                first,
                listener,
                address -> new RehearsalClient(scriptOf(reads), Callers.QUEUE, () -> counters.get(Counter.READS))
                        .run(address, this::secure, perSecond -> perSecond < enough.getAsLong(), () -> true),
                done);
    }

    /** Plays on other lanes, and only while cores are idle. */
    void whileServing(Supplier<List<Request>> sample, Runnable done) {
        QuietRehearsal rehearsal = setup.replica().quietRehearsal();
        backstage = backstage == null ? openBackstage(rehearsal) : backstage;
        RehearsalScript script = scriptOf(sample.get());
        play(
                backstage.first(),
                backstage.listener(),
                address -> new RehearsalClient(script, Callers.crowd(budget.connections()), rehearsal::answered)
                        .run(address, this::secure, _ -> script.renew(sample.get()), timely(rehearsal)),
                _ -> done.run());
    }

    private static BooleanSupplier timely(QuietRehearsal rehearsal) {
        var spare = new SpareCores();
        return () -> spare.getAsBoolean() && !rehearsal.isUntimely();
    }

    private Backstage openBackstage(QuietRehearsal rehearsal) {
        var inUse = new LanesInUse(BACKSTAGE_LANES, Compilers.ofThisProcess(), System.nanoTime());
        var stats = new CallStats();
        List<HttpLane> lanes = Stream.generate(() -> new HttpLane(RealJit.REHEARSAL_LANE, setup, budget, inUse, stats))
                .limit(BACKSTAGE_LANES)
                .toList();
        var listener = new HttpListener(
                new InetSocketAddress(0), lanes.stream().map(HttpLane::http).toList(), inUse::count, budget);
        lanes.forEach(lane -> lane.workWith(lanes));
        lanes.forEach(lane -> lane.startRehearsing(rehearsal::openLane));
        return new Backstage(lanes.getFirst(), listener);
    }

    private RehearsalScript scriptOf(List<Request> reads) {
        return new RehearsalScript(reads, key, () -> counters.increment(Counter.READS_REHEARSED));
    }

    private void secure(Channel channel) {
        setup.tls().dial(channel, self);
    }

    private void play(
            HttpLane first, HttpListener listener, ToLongFunction<InetSocketAddress> client, LongConsumer done) {
        var _ = CompletableFuture.supplyAsync(listener::listenAside, first)
                .thenApplyAsync(
                        port -> playAt(port, client),
                        new ThreadPerTaskExecutor(new DefaultThreadFactory("rehearsal", true)))
                .whenComplete((perSecond, _) -> {
                    done.accept(perSecond == null ? 0 : perSecond);
                    setup.wakeReplica().run();
                });
    }

    private static long playAt(Channel port, ToLongFunction<InetSocketAddress> client) {
        try {
            return client.applyAsLong((InetSocketAddress) port.localAddress());
        } finally {
            var _ = port.close();
        }
    }
}
