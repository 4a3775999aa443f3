package dev.stillframe.server.http;

import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.net.LoopOwner;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One thread's HTTP connections. When the node's budget runs out, the connection that holds the most pays, so a stalled
 * or greedy client cannot crowd out the others.
 */
public final class HttpServer {
    /** Enough for a turn's replies to leave in one system call. The rest wait on the heap. */
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    /** What those may pin, in buffers that are half full. */
    static final int MOST_QUEUED_BYTES = 640 << 10;

    /** Sends that follow each other closely find the kernel's code in the cache, and often the client still awake. */
    private static final int SENT_TOGETHER = 16;

    private static final long QUIET_NANOS = 500_000_000;

    /** From the start of a drain. The rest of a node's 10 s is for its batons, and for its exit. */
    public static final long LAST_REPLIES_NANOS = 7_500_000_000L;

    private final Transport transport;
    private final LoopOwner owner;
    private final Tls tls;
    private final HttpBudget budget;
    private final HttpBudget.Share share;
    private final Function<HttpRequest, Route> router;
    private final Set<HttpConnection<?>> connections = new LinkedHashSet<>();
    private final ArrayDeque<HttpConnection<?>> toFlush = new ArrayDeque<>();
    private final ArrayDeque<HttpConnection<?>> sealed = new ArrayDeque<>();
    private final Set<Http2Connection> shared = new LinkedHashSet<>();
    private final Gathering gathering;
    private final KnownHeads knownHeads;
    private final AtomicLong movedCount = new AtomicLong();
    private final AtomicLong shedCount = new AtomicLong();
    private volatile int connectionCount;
    private volatile int sharedCount;
    private volatile int longestQuietSeconds;
    private boolean shedding;
    private boolean draining;

    /** Whether its clients have gone quiet, so that it has begun to end their connections. */
    private boolean retiring;

    private long requestCount;
    private long loneReads;
    private long sharedReads;
    private int sharers;
    private int activeConnections;
    private long seenStirs;
    private long drainNanos;
    private long quietSinceNanos;

    /** {@code router} may throw a {@link Refusal}. */
    public HttpServer(Transport transport, Tls tls, HttpBudget budget, Function<HttpRequest, Route> router) {
        this.transport = transport;
        this.owner = transport.loop().owner();
        this.gathering = new Gathering(owner);
        this.knownHeads = new KnownHeads(owner);
        this.tls = tls;
        this.budget = budget;
        this.router = router;
        this.share = budget.share(() -> transport.loop().execute(() -> hold(0)));
    }

    /** Any thread may ask. */
    public int connectionCount() {
        return connectionCount;
    }

    /**
     * What a server's clients have asked.
     *
     * @param loneReads those that came by HTTP/1.1
     * @param connections of HTTP/1.1, that were used or opened between the last two sweeps
     * @param sharedReads those that came by shared connections that may be gathered
     * @param sharers the callers of those connections
     */
    public record Demand(long loneReads, int connections, long sharedReads, int sharers) {}

    /** Since this was last called. */
    public Demand takeDemand() {
        owner.check();
        var demand = new Demand(loneReads, activeConnections, sharedReads, sharers);
        loneReads = 0;
        sharedReads = 0;
        return demand;
    }

    public Gathering gathering() {
        return gathering;
    }

    public boolean hasSharedConnections() {
        return !shared.isEmpty();
    }

    public boolean hasUnflushed() {
        return !toFlush.isEmpty();
    }

    /** Sends the replies that have gathered, with one write for each connection. */
    public void flush() {
        owner.check();
        while (!toFlush.isEmpty()) {
            while (!toFlush.isEmpty() && sealed.size() < SENT_TOGETHER) {
                sealed.add(toFlush.remove());
                sealed.getLast().closeIfOutOfMemory(HttpConnection::seal);
            }
            while (!sealed.isEmpty()) {
                sealed.remove().send();
            }
        }
    }

    /** Call this once a second. */
    public void sweep() {
        owner.check();
        activeConnections = (int) connections.stream()
                .filter(connection -> connection instanceof Http1Connection && connection.quietSeconds() == 0)
                .count();
        forEach(HttpConnection::sweep);
        sharers = shared.stream().mapToInt(Http2Connection::gatherable).sum();
        findQuietest();
    }

    /** Closes each connection after its next reply. */
    public void drain(long nowNanos) {
        owner.check();
        draining = true;
        forEach(HttpConnection::drain);
        drainNanos = nowNanos;
        quietSinceNanos = nowNanos;
    }

    /**
     * Ends the last connections of a draining server once their clients have gone quiet, and says whether all have closed. To close an idle
     * connection sooner would leave a client that is just reusing it in doubt about its update. When time is up,
     * it answers whatever is still open.
     */
    public boolean finishDraining(long nowNanos) {
        owner.check();
        if (budget.stirs() != seenStirs) {
            seenStirs = budget.stirs();
            quietSinceNanos = nowNanos;
        }
        boolean late = nowNanos - drainNanos >= LAST_REPLIES_NANOS;
        if (late) {
            forEach(HttpConnection::abandon);
        }
        retiring |= late || nowNanos - quietSinceNanos >= QUIET_NANOS;
        if (retiring) {
            forEach(connection -> {
                if (!connection.isInUse()) {
                    connection.retire();
                }
            });
        }
        return connections.isEmpty();
    }

    /** A copy, since any of them may close while it is visited. */
    List<HttpConnection<?>> connections() {
        return List.copyOf(connections);
    }

    private void forEach(Consumer<HttpConnection<?>> work) {
        connections().forEach(connection -> connection.closeIfOutOfMemory(work));
    }

    /** A request has begun, or a connection has had its last reply. */
    void stirred() {
        if (draining && !retiring) {
            budget.stir();
        }
    }

    boolean owesReplies() {
        return connections.stream().anyMatch(HttpConnection::owesReplies);
    }

    /** Any thread may ask. */
    Map<Gauge, Long> gauges() {
        return Map.of(
                Gauge.HTTP_CONNECTIONS_SHARED, (long) sharedCount,
                Gauge.HTTP_CONNECTIONS_MOVED, movedCount.get(),
                Gauge.HTTP_BUFFERED_BYTES, share.heldBytes(),
                Gauge.HTTP_CONNECTIONS_SHED, shedCount.get());
    }

    Transport transport() {
        return transport;
    }

    LoopOwner owner() {
        return owner;
    }

    HttpBudget budget() {
        return budget;
    }

    /** Takes a new connection, and closes it again unless there is room. Any thread may call this. */
    void accept(Channel channel, HttpListener.Seat seat, boolean room) {
        transport.adopt(channel, _ -> {
            if (!room) {
                var _ = channel.close();
                return;
            }
            channel.config().setWriteBufferWaterMark(UNSENT_BYTES).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            tls.acceptClient(channel);
            var decoder = new RequestDecoder(knownHeads);
            var connection = new Http1Connection(this, channel, decoder, seat);
            joined(connection, channel);
            var preface = new Preface(() -> {
                left(connection);
                channel.pipeline().remove(connection).remove(decoder);
                var successor = new Http2Connection(this, channel, seat);
                joined(successor, channel);
                successor.start();
            });
            channel.pipeline().addLast(preface, decoder, connection);
        });
    }

    /** Gives up a connection that moves. Its socket has no more events here once this returns. */
    void letGo(HttpConnection<?> connection) {
        left(connection);
        transport.loop().release(connection.channel);
        movedCount.incrementAndGet();
    }

    /** Takes one that another server has let go. */
    void takeOver(HttpConnection<?> connection) {
        joined(connection, connection.channel);
        transport.takeOver(connection.channel);
    }

    /** Any thread may ask: for how long its quietest connection had been idle when it last looked. */
    int longestQuietSeconds() {
        return longestQuietSeconds;
    }

    Optional<HttpConnection<?>> findQuietest() {
        owner.check();
        Optional<HttpConnection<?>> quietest = connections.stream()
                .filter(connection -> !connection.owesReplies())
                .max(Comparator.comparingInt(HttpConnection::quietSeconds));
        longestQuietSeconds = quietest.map(HttpConnection::quietSeconds).orElse(0);
        return quietest;
    }

    boolean closeQuietest() {
        shedCount.incrementAndGet();
        Optional<HttpConnection<?>> quietest = findQuietest();
        quietest.ifPresent(HttpConnection::close);
        return quietest.isPresent();
    }

    KnownHeads knownHeads() {
        return knownHeads;
    }

    long requestCount() {
        return requestCount;
    }

    void requested() {
        requestCount++;
        stirred();
    }

    void tookLoneRead() {
        loneReads++;
    }

    void tookSharedRead() {
        sharedReads++;
    }

    Route route(KnownHeads.Parsed parsed) {
        Targets.shorten(parsed.head());
        Route route = router.apply(parsed.head());
        knownHeads.routed(parsed, route);
        return route;
    }

    public boolean isDraining() {
        return draining;
    }

    void queueFlush(HttpConnection<?> connection) {
        toFlush.add(connection);
    }

    private void joined(HttpConnection<?> connection, Channel channel) {
        owner.check();
        channel.config().setAllocator(transport.hotBuffers());
        connections.add(connection);
        if (connection instanceof Http2Connection http2) {
            shared.add(http2);
            sharers += http2.gatherable();
        }
        connectionCount = connections.size();
        sharedCount = shared.size();
    }

    void left(HttpConnection<?> connection) {
        owner.check();
        connections.remove(connection);
        if (connection instanceof Http2Connection http2) {
            shared.remove(http2);
            gathering.forget(http2);
        }
        connectionCount = connections.size();
        sharedCount = shared.size();
    }

    void hold(long moreBytes) {
        owner.check();
        share.hold(moreBytes);
        if (shedding || moreBytes < 0) {
            return;
        }
        shedding = true;
        while (share.mustShed()) {
            shedCount.incrementAndGet();
            Collections.max(
                            connections,
                            Comparator.<HttpConnection<?>>comparingLong(HttpConnection::sheddableBytes)
                                    .thenComparingLong(HttpConnection::heldBytes))
                    .shed();
        }
        shedding = false;
    }
}
