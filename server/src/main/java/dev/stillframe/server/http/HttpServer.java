package dev.stillframe.server.http;

import dev.stillframe.core.wire.HeapBytes;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A node's HTTP connections, and the budget that they share. When it runs out, the connection that holds the most pays,
 * so a stalled or greedy client cannot crowd out the others.
 */
public final class HttpServer {
    /** Enough for a turn's replies to leave in one system call. The rest wait on the heap. */
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    /** What a connection may pin without being counted: a read buffer, a head and a TLS engine. */
    private static final int CONNECTION_BYTES = 128 << 10;

    private static final int SMALL_BODY_BYTES = 64 << 10;

    private static final long QUIET_NANOS = 500_000_000;
    private static final long LONGEST_LINGER_NANOS = 4_000_000_000L;

    /** How much a server takes on. {@code roomBytes} gives what the node can spare at the moment. */
    public record Capacity(int connections, LongSupplier roomBytes) {
        public static Capacity of(long heapBytes, LongSupplier roomBytes) {
            return new Capacity(Math.clamp(heapBytes / CONNECTION_BYTES, 256, 16_384), roomBytes);
        }

        long bufferedBytes() {
            return roomBytes.getAsLong();
        }
    }

    private final Tls tls;
    private final Capacity capacity;
    private final Function<HttpRequest, Route> router;
    private final Set<HttpConnection> connections = new LinkedHashSet<>();
    private final ArrayDeque<HttpConnection> toFlush = new ArrayDeque<>();
    private final Channel listener;
    private long heldBytes;
    private long runningLargeBytes;
    private long shedCount;
    private boolean shedding;
    private boolean draining;
    private boolean requested;
    private long drainNanos;
    private long quietSinceNanos;

    /** Starts to listen. {@code router} may throw a {@link Refusal}. */
    public HttpServer(
            Transport transport,
            InetSocketAddress address,
            Tls tls,
            Capacity capacity,
            Function<HttpRequest, Route> router) {
        this.tls = tls;
        this.capacity = capacity;
        this.router = router;
        this.listener = transport.listen(address, this::accept);
    }

    /** Sends the replies that have gathered, with one write for each connection. */
    public void flush() {
        for (HttpConnection connection = toFlush.poll(); connection != null; connection = toFlush.poll()) {
            connection.flush();
        }
    }

    /** Call this once a second. */
    public void sweep() {
        List.copyOf(connections).forEach(HttpConnection::sweep);
    }

    /** Refuses new connections, and closes each of the others after its next reply. */
    public void drain(long nowNanos) {
        draining = true;
        drainNanos = nowNanos;
        quietSinceNanos = nowNanos;
        var _ = listener.close();
    }

    /**
     * Closes the last connections of a draining server, and says so, once their clients have gone quiet. To close an idle
     * connection sooner would leave a client that is just reusing it in doubt about its update.
     */
    public boolean finishDraining(long nowNanos) {
        if (requested) {
            requested = false;
            quietSinceNanos = nowNanos;
        }
        boolean inUse = !connections.isEmpty()
                && nowNanos - quietSinceNanos < QUIET_NANOS
                && nowNanos - drainNanos < LONGEST_LINGER_NANOS;
        if (inUse || owesReplies()) {
            return false;
        }
        List.copyOf(connections).forEach(HttpConnection::close);
        return true;
    }

    boolean owesReplies() {
        return connections.stream().anyMatch(HttpConnection::owesReplies);
    }

    public Map<String, Long> gauges() {
        return Map.of(
                "http_connections", (long) connections.size(),
                "http_buffered_bytes", heldBytes,
                "http_connections_shed", shedCount);
    }

    private void accept(Channel channel) {
        if (connections.size() >= capacity.connections() && !closeQuietest()) {
            var _ = channel.close();
            return;
        }
        channel.config().setWriteBufferWaterMark(UNSENT_BYTES).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        tls.acceptClient(channel);
        var decoder = new RequestDecoder();
        var connection = new HttpConnection(this, channel, decoder);
        connections.add(connection);
        channel.pipeline().addLast(decoder, connection);
    }

    private boolean closeQuietest() {
        shedCount++;
        var quietest = connections.stream()
                .filter(connection -> !connection.owesReplies())
                .max(Comparator.comparingInt(HttpConnection::quietSeconds));
        quietest.ifPresent(HttpConnection::close);
        return quietest.isPresent();
    }

    Route route(HttpRequest head) {
        requested = true;
        return router.apply(head);
    }

    /**
     * Whether to read a body of this length. To gather a large one only to refuse it makes garbage faster than a small
     * heap is collected. Only bodies that have arrived count against it, so a stalled upload keeps out nobody.
     */
    boolean mayTake(long declaredBytes) {
        return declaredBytes <= SMALL_BODY_BYTES || runningLargeBytes < capacity.bufferedBytes() / 4;
    }

    void began(int bodyBytes) {
        runningLargeBytes += ifLarge(bodyBytes);
    }

    void ended(int bodyBytes) {
        runningLargeBytes -= ifLarge(bodyBytes);
    }

    private static long ifLarge(int bodyBytes) {
        return bodyBytes > SMALL_BODY_BYTES ? HeapBytes.of(bodyBytes) : 0;
    }

    boolean isDraining() {
        return draining;
    }

    void queueFlush(HttpConnection connection) {
        toFlush.add(connection);
    }

    void closed(HttpConnection connection) {
        connections.remove(connection);
    }

    void hold(long moreBytes) {
        heldBytes += moreBytes;
        if (shedding) {
            return;
        }
        shedding = true;
        while (heldBytes > capacity.bufferedBytes()) {
            shedCount++;
            Collections.max(connections, Comparator.comparingLong(HttpConnection::heldBytes))
                    .shed();
        }
        shedding = false;
    }
}
