package dev.stillframe.client;

import dev.stillframe.client.throttle.Sharing;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The idle connections to each node, the last used first, and those that calls share. */
final class Connections implements AutoCloseable {
    /** Less than a node waits before it hangs up on an idle connection. */
    static final long MOST_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A frozen or overloaded node is silent too, and must not cause a storm of handshakes. */
    private static final long LEAST_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** For this long, an address that gave no ticket is asked for none. */
    private static final long PROXY_NANOS = TimeUnit.MINUTES.toNanos(10);

    private record Line(String origin, Sharing.Calls calls) {}

    private final Map<String, Deque<Connection>> idle = new HashMap<>();
    private final Map<String, Long> proxyUntilNanos = new ConcurrentHashMap<>();
    private final Map<Line, SharedConnections> shared = new HashMap<>();
    private long emptiedAtNanos = System.nanoTime() - LEAST_LIFE_NANOS;
    private long sweptAtNanos = System.nanoTime();
    private boolean closed;

    /** An idle connection, or else a new one that has yet to connect. */
    Connection take(URI url) throws IOException {
        for (Connection next = poll(url); next != null; next = poll(url)) {
            if (next.isTrusted() && next.isQuiet()) {
                return next;
            }
            next.close();
        }
        return new Connection();
    }

    synchronized SharedConnections sharedTo(URI url, Sharing.Calls calls) {
        sweep();
        SharedConnections line =
                shared.computeIfAbsent(new Line(originOf(url), calls), _ -> new SharedConnections(calls));
        if (closed) {
            line.close();
        }
        return line;
    }

    private void sweep() {
        if (System.nanoTime() - sweptAtNanos > TimeUnit.SECONDS.toNanos(1)) {
            sweptAtNanos = System.nanoTime();
            closeIdle(MOST_IDLE_NANOS);
            shared.values().removeIf(line -> line.isUnused(PROXY_NANOS));
        }
    }

    private synchronized @Nullable Connection poll(URI url) {
        sweep();
        Deque<Connection> line = idle.get(originOf(url));
        return line == null ? null : line.pollFirst();
    }

    synchronized void giveBack(URI url, Connection connection) {
        if (closed) {
            connection.close();
        } else {
            idle.computeIfAbsent(originOf(url), _ -> new ArrayDeque<>()).addFirst(connection);
        }
    }

    boolean isProxy(URI url) {
        Long until = proxyUntilNanos.get(originOf(url));
        return until != null && until - System.nanoTime() > 0;
    }

    /** For a connection whose last reply should have brought a ticket. */
    void judge(URI url, Connection connection) {
        if (!connection.hasTicket()) {
            noteProxy(url);
        }
    }

    /** It takes no lock, since a shared connection may call it while it holds its own. */
    void noteProxy(URI url) {
        proxyUntilNanos.put(originOf(url), System.nanoTime() + PROXY_NANOS);
    }

    /** A firewall may forget all the idle connections at once, and each would then cost an attempt. */
    synchronized void wasSilent() {
        if (System.nanoTime() - emptiedAtNanos >= LEAST_LIFE_NANOS) {
            emptiedAtNanos = System.nanoTime();
            closeIdle(0);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        shared.values().forEach(SharedConnections::close);
        closeIdle(0);
    }

    private void closeIdle(long leastNanos) {
        for (Deque<Connection> line : idle.values()) {
            while (!line.isEmpty() && line.getLast().idleNanos() >= leastNanos) {
                line.removeLast().close();
            }
        }
        idle.values().removeIf(Deque::isEmpty);
    }

    private static String originOf(URI url) {
        return url.getScheme() + "://" + url.getRawAuthority();
    }
}
