package dev.stillframe.server.outside;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stillframe.cluster.EndpointSecrets;
import dev.stillframe.cluster.EndpointSecrets.Secret;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds secrets and addresses, either of which may block. Each name has at most one thread, so a slow one delays no other. */
final class Lookups {
    private static final Duration FRESH = Duration.ofSeconds(1);
    private static final int MOST_HOSTS = 10_000;
    private static final long MOST_WAIT_MS = 10;

    private final Map<String, Secret> lastRead = new HashMap<>();
    private final AsyncLoadingCache<String, Secret> secrets;
    private final AsyncLoadingCache<String, List<InetAddress>> addresses;

    /** The resolver gives no address for a name that it does not know. */
    Lookups(EndpointSecrets source, Function<String, List<InetAddress>> resolver) {
        Executor threads = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("outside-lookup").daemon().factory());
        secrets =
                Caffeine.newBuilder().executor(threads).expireAfterWrite(FRESH).buildAsync(source::read);
        addresses = Caffeine.newBuilder()
                .executor(threads)
                .maximumSize(MOST_HOSTS)
                .expireAfterWrite(FRESH)
                .buildAsync(resolver::apply);
    }

    /** An empty name has an empty value. */
    CompletableFuture<Secret> secret(String name) {
        return name.isEmpty() ? CompletableFuture.completedFuture(Secret.NONE) : secrets.get(name);
    }

    /** For the node's thread, which waits only briefly for a new reading, and otherwise goes by the last. */
    @Nullable
    String troubleWith(String name, boolean signs) {
        long waitMs = secrets.getIfPresent(name) == null ? MOST_WAIT_MS : 0;
        try {
            lastRead.put(name, secret(name).get(waitMs, TimeUnit.MILLISECONDS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException _) {
            // The last reading stands.
        }
        return lastRead.getOrDefault(name, Secret.NONE).trouble(signs);
    }

    CompletableFuture<List<InetAddress>> addresses(String host) {
        return addresses.get(host);
    }
}
