package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.client.Options;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.system.Tally.Count;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A user who adds one and reads it back without a pause, and so notices an update that is lost or runs twice. */
final class Counting implements AutoCloseable {
    private static final Options PATIENT = Options.DEFAULT.withDeadline(TestCluster.PATIENCE);

    private final String name;
    private final int readsAtOnce;
    private final AtomicLong total = new AtomicLong();
    private final CompletableFuture<Void> work;
    private volatile boolean stopped;

    Counting(List<String> urls, String name) {
        this(urls, name, 1);
    }

    /** With enough reads at once, its client shares connections. */
    Counting(List<String> urls, String name, int readsAtOnce) {
        this.name = name;
        this.readsAtOnce = readsAtOnce;
        this.work = CompletableFuture.runAsync(() -> count(urls), Thread::startVirtualThread);
    }

    String name() {
        return name;
    }

    long total() {
        return total.get();
    }

    /** Returns once it has made a whole round that began after this call, or has failed. */
    void awaitProgress() {
        long before = total();
        TestCluster.eventually(name + " counts on", () -> total() > before + 1 || work.isDone());
    }

    /** Throws what it failed with, if it did. */
    @Override
    public void close() {
        stopped = true;
        work.join();
    }

    private void count(List<String> urls) {
        try (var client = StillframeClient.builder(urls).build()) {
            while (!stopped) {
                long expected = total() + 1;
                assertThat(client.update("counts", "add", name, Count.class, PATIENT)
                                .result()
                                .total())
                        .isEqualTo(expected);
                var reads = Stream.generate(() -> CompletableFuture.supplyAsync(
                                () -> client.read("front", "get", name, Count.class, PATIENT),
                                Thread::startVirtualThread))
                        .limit(readsAtOnce)
                        .toList();
                assertThat(reads).map(read -> read.join().result().total()).containsOnly(expected);
                total.set(expected);
            }
        }
    }
}
