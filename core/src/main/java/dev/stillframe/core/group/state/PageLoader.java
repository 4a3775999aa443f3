package dev.stillframe.core.group.state;

import dev.stillframe.core.runtime.host.Host;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads rows for a replica's thread, wherever they are. */
public record PageLoader(Host host) {
    /**
     * Runs a read at once. If that misses a page, it runs it again whole on the page worker, and calls back later. So the read
     * must change nothing, and use only what any thread may, such as snapshots.
     */
    public <T> void read(Supplier<T> read, Consumer<T> done) {
        T result;
        try {
            result = read.get();
        } catch (PageMiss _) {
            host.pageWorker().submit(read::get, done);
            return;
        }
        done.accept(result);
    }
}
