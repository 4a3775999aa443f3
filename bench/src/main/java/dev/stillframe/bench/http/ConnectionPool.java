package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.client.throttle.Sharing;
import dev.stillframe.client.throttle.Throttle;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One event loop's pool of connections to one server. The pool grows a step ahead of the demand. */
final class ConnectionPool {
    private static final int MAX_WAITING = 4096;
    private static final int FIRST_CONNECTIONS = 4;
    private static final String FULL_LANES = "\"reason\":\"" + Throttle.REASON + "\"";
    private static final long LATELY_NANOS = 250_000_000;
    /**
     * The clients open as many connections as they have calls, so none waits behind another. Here a queue this old lets the newest go
     * first, or every call would be late, and also those that the node has time for.
     */
    private static final long STANDING_QUEUE_NANOS = 100_000_000;

    private final Fleet fleet;
    private final InetSocketAddress address;
    private final byte[] commonHeaders;
    private final Standing standing;
    private final Throttle throttle = new Throttle(System.nanoTime());
    private final Set<Connection> busy = new HashSet<>();
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final SharedConnections forReads = new SharedConnections(Sharing.Calls.READS);
    private final SharedConnections forUpdates = new SharedConnections(Sharing.Calls.UPDATES);
    private int opening;
    private long succeededAt = System.nanoTime() - LATELY_NANOS;

    private record Waiting(Exchange exchange, long since) {}

    ConnectionPool(Fleet fleet, URI url, String headers, Standing standing) {
        this.fleet = fleet;
        this.standing = standing;
        address = Target.address(url);
        commonHeaders = headers.getBytes(US_ASCII);
    }

    Standing standing() {
        return standing;
    }

    /** Whether the exchange would leave at once. */
    boolean isFull(long now) {
        return throttle.isFull(now);
    }

    boolean hasRoomFor(Exchange exchange) {
        return !idle.isEmpty() || sharedFor(exchange) != null;
    }

    private @Nullable SharedConnection sharedFor(Exchange exchange) {
        SharedConnections line = lineOf(exchange);
        return line == null ? null : line.firstWithRoom();
    }

    private @Nullable SharedConnections lineOf(Exchange exchange) {
        Sharing.Calls calls = fleet.sharesConnections() ? exchange.sharesWith() : null;
        return calls == null ? null : calls == Sharing.Calls.READS ? forReads : forUpdates;
    }

    private List<SharedConnection> allShared() {
        return Stream.concat(forReads.copy().stream(), forUpdates.copy().stream())
                .toList();
    }

    private void ended(Exchange exchange) {
        SharedConnections line = lineOf(exchange);
        if (line != null) {
            line.ended();
        }
    }

    boolean isServing(long now) {
        return (size() > opening || !forReads.isEmpty()) && now - succeededAt < LATELY_NANOS;
    }

    void send(Exchange exchange, long now) {
        if (exchange.isQuick() && !throttle.admits(now) && fleet.isReader(this)) {
            exchange.heldBack(now);
            return;
        }
        if (waiting.size() == MAX_WAITING) {
            exchange.lost(now);
            return;
        }
        standing.asked(exchange, now);
        SharedConnections line = lineOf(exchange);
        if (line != null && line.began(now)) {
            var opened = new SharedConnection(this, line, fleet.isSecure());
            line.add(opened);
            fleet.connect(address, opened);
        }
        SharedConnection common = sharedFor(exchange);
        if (common != null) {
            common.send(exchange, commonHeaders, now);
            return;
        }
        Connection connection = idle.pollLast();
        if (connection == null) {
            waiting.add(new Waiting(exchange, now));
        } else {
            busy.add(connection);
            connection.send(exchange, commonHeaders, now);
        }
        if (idle.isEmpty() && opening <= waiting.size()) {
            open();
        }
    }

    /** Hears that a shared connection has opened. In the clients, none of those that wait here would have had to. */
    void shareWaiting() {
        long now = System.nanoTime();
        for (int left = waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
            Waiting next = waiting.remove();
            SharedConnection common = sharedFor(next.exchange());
            if (common == null) {
                waiting.add(next);
            } else {
                common.send(next.exchange(), commonHeaders, now);
            }
        }
    }

    /** Gives up on overdue exchanges, and probes a shunned node. */
    void sweep(long now) {
        expire(now);
        busy.stream().filter(connection -> connection.isOverdue(now)).toList().forEach(Connection::close);
        allShared().forEach(connection -> connection.sweep(now));
        if (standing.takeProbeTurn(now)) {
            send(new Probe(standing), now);
        }
    }

    /** Restores a pool that has shrunk. */
    void replenish() {
        if (!standing.isShunned() && size() < FIRST_CONNECTIONS) {
            open();
        }
    }

    void close() {
        loseWaiting();
        Stream.concat(busy.stream(), idle.stream()).toList().forEach(Connection::close);
        allShared().forEach(SharedConnection::close);
    }

    void opened(Connection connection) {
        opening--;
        freed(connection);
    }

    void freed(Connection connection) {
        long now = System.nanoTime();
        expire(now);
        boolean stands = !waiting.isEmpty() && now - waiting.element().since() > STANDING_QUEUE_NANOS;
        Waiting next = stands ? waiting.pollLast() : waiting.poll();
        if (next == null) {
            busy.remove(connection);
            idle.addLast(connection);
        } else {
            connection.send(next.exchange(), commonHeaders, now);
        }
    }

    void answered(Exchange exchange, int status, ByteBuf body, long sentAt) {
        long now = System.nanoTime();
        ended(exchange);
        int length = body.readableBytes();
        boolean served = exchange.answered(status, fleet.copy(body), length, now);
        standing.answered(exchange, served, now - sentAt, now);
        if (status == 429 && body.toString(US_ASCII).contains(FULL_LANES)) {
            throttle.refused(now);
        }
        if (status == 200 && exchange.isQuick()) {
            succeededAt = now;
            standing.succeeded(fleet::shunsTooMany, now);
        }
    }

    void closed(Connection connection, boolean wasOpen, @Nullable Exchange unanswered) {
        if (!busy.remove(connection)) {
            idle.remove(connection);
        }
        if (unanswered != null) {
            lose(unanswered);
        }
        if (!wasOpen) {
            opening--;
            standing.unreachable(System.nanoTime());
            if (size() == opening) {
                passOnWaiting();
            }
        } else if (opening < waiting.size()) {
            open();
        }
    }

    private int size() {
        return busy.size() + idle.size();
    }

    private void open() {
        if (opening < fleet.openingsPerNode() && size() < fleet.connectionsTo(this) && !fleet.isClosed()) {
            Connection connection = new Connection(this, fleet.isSecure());
            busy.add(connection);
            opening++;
            fleet.connect(address, connection);
        }
    }

    /** The node never saw these, so it is judged only by those that it did see. */
    private void expire(long now) {
        while (!waiting.isEmpty() && now - waiting.element().since() > Exchange.UNSENT_NANOS) {
            Exchange unsent = waiting.remove().exchange();
            ended(unsent);
            standing.withdrawn(unsent);
            unsent.lost(now);
        }
    }

    /** The node takes no connection, so it never saw these. As in the clients they go to another, if any is in good standing. */
    private void passOnWaiting() {
        long now = System.nanoTime();
        succeededAt = now - LATELY_NANOS;
        List<Exchange> unsent = waiting.stream().map(Waiting::exchange).toList();
        waiting.clear();
        for (Exchange exchange : unsent) {
            if (exchange instanceof Probe || !fleet.hasGoodNode()) {
                lose(exchange);
            } else {
                ended(exchange);
                standing.withdrawn(exchange);
                fleet.send(exchange, now);
            }
        }
    }

    private void loseWaiting() {
        for (Waiting next = waiting.poll(); next != null; next = waiting.poll()) {
            lose(next.exchange());
        }
    }

    void lose(Exchange exchange) {
        long now = System.nanoTime();
        ended(exchange);
        standing.lost(exchange, now);
        exchange.lost(now);
    }
}
