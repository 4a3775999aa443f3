package dev.stillframe.core.group.work;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.Host;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Brings rows into the cache, many at a time, before a thread needs them that would have to read them one by one. */
public final class ReadAhead {
    /** Enough to keep a disk busy. */
    private static final int MOST_JOBS = 16;

    private static final long MOST_SCAN_BYTES = 256 << 10;

    private ReadAhead() {}

    /** Calls back on the replica's thread. The rows may have been evicted again by then. */
    public static void read(Host host, Snapshot state, List<Range> ranges, Runnable then) {
        inParts(
                host,
                ranges,
                part -> {
                    part.forEach(range -> state.lend(
                            range.from(), range.to(), range.limit(), MOST_SCAN_BYTES, range.backward(), (_, _) -> {}));
                    return part;
                },
                _ -> {},
                then);
    }

    /** Shares work among the page worker's threads. */
    static <T, R> void inParts(Host host, List<T> all, Function<List<T>, R> work, Consumer<R> each, Runnable then) {
        if (all.isEmpty()) {
            then.run();
            return;
        }
        int size = Math.ceilDiv(all.size(), MOST_JOBS);
        int[] left = {Math.ceilDiv(all.size(), size)};
        for (int first = 0; first < all.size(); first += size) {
            List<T> part = all.subList(first, Math.min(first + size, all.size()));
            host.pageWorker().submit(() -> work.apply(part), result -> {
                each.accept(result);
                if (--left[0] == 0) {
                    then.run();
                }
            });
        }
    }
}
