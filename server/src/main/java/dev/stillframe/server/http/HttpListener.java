package dev.stillframe.server.http;

import dev.stillframe.core.runtime.metrics.Gauge;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP port. It numbers the connections without gaps, and deals them by number to the servers: new ones to all,
 * so that handshakes hold up few calls, and from their first reply on to those that are in use.
 */
public final class HttpListener {
    /** Connections that are on their way to a full server, which will close an idle one for each. */
    public static final int MOST_EXTRA_CONNECTIONS = 64;

    private final List<HttpServer> servers;
    private final IntSupplier inUse;
    private final HttpBudget budget;
    private final InetSocketAddress address;
    private final Numbers plain = new Numbers();
    private final Numbers busy = new Numbers();
    private @Nullable Channel socket;
    private boolean closed;

    public HttpListener(InetSocketAddress address, List<HttpServer> servers, IntSupplier inUse, HttpBudget budget) {
        this.servers = servers;
        this.inUse = inUse;
        this.budget = budget;
        this.address = address;
    }

    /** Starts to listen, unless it has been closed. For the thread that owns the first server's loop. */
    public synchronized void listen() {
        if (!closed) {
            socket = servers.getFirst().transport().accept(address, this::place);
        }
    }

    /** Also takes connections at a free port of loopback, until the caller closes that. For the same thread. */
    public Channel listenAside() {
        return servers.getFirst()
                .transport()
                .accept(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), this::place);
    }

    /** Any thread may call this. */
    public synchronized void close() {
        closed = true;
        if (socket != null) {
            var _ = socket.close();
        }
    }

    /** Any thread may ask. */
    public Map<Gauge, Long> gauges() {
        var gauges = new HashMap<>(Map.of(Gauge.HTTP_CONNECTIONS, (long) open()));
        servers.forEach(server -> server.gauges().forEach((name, value) -> gauges.merge(name, value, Long::sum)));
        return gauges;
    }

    /** How many connections it has. Any thread may ask. */
    public int open() {
        return plain.count + busy.count;
    }

    private void place(Channel connection) {
        int others = open();
        if (others >= budget.connections() + MOST_EXTRA_CONNECTIONS) {
            connection.unsafe().closeForcibly(); // It has no loop to be closed on.
            return;
        }
        var seat = new Seat();
        var _ = connection.closeFuture().addListener(_ -> seat.leave());
        if (others >= budget.connections()) {
            replaceLongestIdle(connection, seat);
        } else {
            servers.get(seat.number % servers.size()).accept(connection, seat, true);
        }
    }

    /** Only a server's own thread knows whether its quietest connection is still idle, so it may pass the task on. */
    private void replaceLongestIdle(Channel connection, Seat seat) {
        HttpServer server = quietestServer();
        server.transport().loop().execute(() -> {
            server.findQuietest();
            if (quietestServer().longestQuietSeconds() > server.longestQuietSeconds()) {
                replaceLongestIdle(connection, seat);
            } else {
                server.accept(connection, seat, server.closeQuietest());
            }
        });
    }

    private HttpServer quietestServer() {
        return Collections.max(
                servers,
                Comparator.comparingInt(HttpServer::longestQuietSeconds).thenComparingInt(HttpServer::connectionCount));
    }

    /** One connection's number. It is for the thread that has the connection. */
    final class Seat {
        private Numbers row = plain;
        private int number = row.take();

        HttpServer server() {
            return servers.get(Seating.serverOf(number, inUse.getAsInt()));
        }

        /** A few busy connections bring most of the load, so they are dealt by numbers of their own. */
        void setBusy(boolean isBusy) {
            Numbers wanted = isBusy ? busy : plain;
            if (!wanted.equals(row)) {
                leave();
                row = wanted;
                number = row.take();
            }
        }

        /** Takes the place of a connection that has closed, or those that remain might all be on one server. */
        void closeGap() {
            if (number >= row.count) {
                number = row.exchange(number);
            }
        }

        private void leave() {
            row.giveBack(number);
        }
    }

    private static final class Numbers {
        private final BitSet taken = new BitSet();
        private volatile int count;

        synchronized int take() {
            int number = taken.nextClearBit(0);
            taken.set(number);
            count = count + 1;
            return number;
        }

        synchronized void giveBack(int number) {
            taken.clear(number);
            count = count - 1;
        }

        synchronized int exchange(int number) {
            taken.clear(number);
            int lowest = taken.nextClearBit(0);
            taken.set(lowest);
            return lowest;
        }
    }
}
