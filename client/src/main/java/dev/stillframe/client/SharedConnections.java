package dev.stillframe.client;

import dev.stillframe.client.throttle.Sharing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The connections that the reads to one address share, or the updates. It opens them as the calls under way grow. */
final class SharedConnections implements AutoCloseable {
    private final List<SharedConnection> all = new CopyOnWriteArrayList<>();
    private final Sharing.Calls calls;
    private final Sharing sharing;
    private final AtomicInteger underWay = new AtomicInteger();
    private boolean closed;

    SharedConnections(Sharing.Calls calls) {
        this.calls = calls;
        sharing = new Sharing(calls, System.nanoTime());
    }

    /** Null unless a request is a read or an update, and is short enough. */
    static Sharing.@Nullable Calls callsLike(HttpRequest head, byte[] body) {
        int bytes = body.length + head.uri().toString().length();
        for (List<String> values : head.headers().map().values()) {
            bytes += values.stream().mapToInt(String::length).sum();
        }
        String path = head.uri().getRawPath();
        int method = path.lastIndexOf('/');
        String kind = path.substring(0, Math.max(0, path.lastIndexOf('/', method - 1)));
        if (bytes > Sharing.MOST_REQUEST_BYTES) {
            return null;
        }
        return kind.endsWith("/v1/read")
                ? Sharing.Calls.READS
                : kind.endsWith("/v1/update") ? Sharing.Calls.UPDATES : null;
    }

    /** Sends a call by the first that has room, if any has. */
    SharedConnection.@Nullable Stream send(HttpRequest head, byte[] body, boolean wantsTicket, Runnable heard)
            throws IOException {
        for (SharedConnection connection : all) {
            SharedConnection.Stream stream = connection.send(head, body, wantsTicket, heard);
            if (stream != null) {
                return stream;
            }
        }
        return null;
    }

    /** Hears of a call, whichever way it goes. */
    synchronized void began(URI url, @Nullable Authority tls) {
        if (sharing.takeTurn(underWay.incrementAndGet(), all.size(), System.nanoTime())) {
            Thread.startVirtualThread(() -> serve(url, tls));
        }
    }

    /** It takes no lock, since a connection may call it while it holds its own. */
    void ended() {
        underWay.decrementAndGet();
    }

    private void serve(URI url, @Nullable Authority tls) {
        try (var connection = new SharedConnection(calls)) {
            boolean worked = add(connection) && connection.serve(url, tls, this::opened);
            all.remove(connection);
            if (!worked) {
                failed();
            }
        } catch (IOException _) {
            failed();
        }
    }

    private synchronized boolean add(SharedConnection connection) {
        return !closed && all.add(connection);
    }

    private synchronized void opened() {
        sharing.opened(System.nanoTime());
    }

    private synchronized void failed() {
        sharing.failed(System.nanoTime());
    }

    /** Whether it has had nothing to remember for this long. */
    synchronized boolean isUnused(long forNanos) {
        return all.isEmpty() && underWay.get() == 0 && sharing.isAtRest(System.nanoTime() - forNanos);
    }

    @Override
    public synchronized void close() {
        closed = true;
        all.forEach(SharedConnection::close);
    }
}
