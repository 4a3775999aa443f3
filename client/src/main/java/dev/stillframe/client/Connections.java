package dev.stillframe.client;

import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The pool of connections. A firewall may forget all the idle ones at once, and each would then cost an attempt. The JDK cannot
 * empty a pool, so after a silence this begins another.
 */
final class Connections implements AutoCloseable {
    /** A frozen or overloaded node is silent too, and must not cause a storm of handshakes. */
    private static final long LEAST_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    private final List<HttpClient> draining = new ArrayList<>();
    private volatile HttpClient current;
    private long renewedAtNanos = System.nanoTime() - LEAST_LIFE_NANOS;
    private boolean closed;

    Connections(@Nullable SSLContext tls) {
        current = (tls == null ? builder : builder.sslContext(tls)).build();
    }

    HttpClient current() {
        return current;
    }

    /** A request through that pool got no answer in its time. Those that are under way there go on. */
    synchronized void wasSilent(HttpClient pool) {
        if (closed || !pool.equals(current) || System.nanoTime() - renewedAtNanos < LEAST_LIFE_NANOS) {
            return;
        }
        renewedAtNanos = System.nanoTime();
        current = builder.build();
        pool.shutdown();
        draining.removeIf(HttpClient::isTerminated);
        draining.add(pool);
    }

    @Override
    public void close() {
        List<HttpClient> all;
        synchronized (this) {
            closed = true;
            all = List.copyOf(draining);
        }
        current.close();
        all.forEach(HttpClient::close);
    }
}
