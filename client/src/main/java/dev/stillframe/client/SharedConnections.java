package dev.stillframe.client;

import dev.stillframe.client.throttle.Sharing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The connections that reads to one address share. It opens them as the reads under way grow. */
final class SharedConnections implements AutoCloseable {
    private final List<SharedConnection> all = new CopyOnWriteArrayList<>();
    private final Sharing sharing = new Sharing(System.nanoTime());
    private final AtomicInteger reads = new AtomicInteger();
    private boolean closed;

    /** Whether a request is a read that is short enough. */
    static boolean suit(HttpRequest head, byte[] body) {
        int bytes = body.length + head.uri().toString().length();
        for (List<String> values : head.headers().map().values()) {
            bytes += values.stream().mapToInt(String::length).sum();
        }
        String path = head.uri().getRawPath();
        int method = path.lastIndexOf('/');
        boolean read = path.startsWith("/v1/read", path.lastIndexOf('/', method - 1) - "/v1/read".length());
        return read && bytes <= Sharing.MOST_REQUEST_BYTES;
    }

    /** Sends a read by the first that has room, if any has. */
    SharedConnection.@Nullable Stream send(HttpRequest head, byte[] body, Runnable heard) throws IOException {
        for (SharedConnection connection : all) {
            SharedConnection.Stream stream = connection.send(head, body, heard);
            if (stream != null) {
                return stream;
            }
        }
        return null;
    }

    /** Hears of a read, whichever way it goes. */
    synchronized void began(URI url, @Nullable Authority tls) {
        if (sharing.takeTurn(reads.incrementAndGet(), all.size(), System.nanoTime())) {
            Thread.startVirtualThread(() -> serve(url, tls));
        }
    }

    /** It takes no lock, since a connection may call it while it holds its own. */
    void ended() {
        reads.decrementAndGet();
    }

    private void serve(URI url, @Nullable Authority tls) {
        try (var connection = new SharedConnection()) {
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
        return all.isEmpty() && reads.get() == 0 && sharing.isAtRest(System.nanoTime() - forNanos);
    }

    @Override
    public synchronized void close() {
        closed = true;
        all.forEach(SharedConnection::close);
    }
}
