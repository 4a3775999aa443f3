package dev.stillframe.core.group.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases whose code a node holds. Those that run always stay. The spare ones, which are about to run or which
 * another group or a recent frame still runs, are bounded in number and in bytes. They can be loaded again.
 */
final class LoadedReleases {
    static final int MOST_SPARE = 4;

    /** A load that has ended, one way or the other. */
    record Loaded(@Nullable Placement placement, String problem, List<String> outline) {
        long bytes() {
            return placement == null
                    ? 0
                    : placement.program().heapBytes() + ShardRoom.bytesOf(placement.program(), Homes.NONE);
        }
    }

    private final long spareBytes;
    private final LinkedHashMap<Release, Loaded> byLastUse = new LinkedHashMap<>(16, 0.75f, true);

    LoadedReleases(long spareBytes) {
        this.spareBytes = spareBytes;
    }

    @Nullable
    Loaded use(Release release) {
        return byLastUse.get(release);
    }

    boolean has(Release release) {
        return byLastUse.containsKey(release);
    }

    void add(Release release, Loaded loaded) {
        byLastUse.put(release, loaded);
    }

    /** Forgets the spare releases that were used longest ago, until the rest fit or only {@code fewest} are left. */
    void trim(Collection<Release> running, int fewest) {
        var spare = new ArrayList<>(byLastUse.entrySet());
        spare.removeIf(entry -> running.contains(entry.getKey()));
        long bytes = spare.stream().mapToLong(entry -> entry.getValue().bytes()).sum();
        for (int left = spare.size(); left > fewest && (left > MOST_SPARE || bytes > spareBytes); left--) {
            var oldest = spare.get(spare.size() - left);
            bytes -= oldest.getValue().bytes();
            byLastUse.remove(oldest.getKey());
        }
    }

    Stream<Loaded> among(Collection<Release> releases) {
        return byLastUse.entrySet().stream()
                .filter(entry -> releases.contains(entry.getKey()))
                .map(Map.Entry::getValue);
    }

    Stream<Loaded> all() {
        return byLastUse.values().stream();
    }
}
