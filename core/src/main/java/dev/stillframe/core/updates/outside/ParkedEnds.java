package dev.stillframe.core.updates.outside;

import dev.stillframe.core.runtime.host.OutsideReply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ends of tries whose shards cannot store them yet, as during a hand-over. The first few megabytes of them take none of their
 * endpoints' room, so the other shards go on. Any further one keeps its place, which bounds them. None is forgotten, since its call would
 * be sent again, and be in doubt.
 */
final class ParkedEnds {
    private static final long MOST_CHARS = 8 << 20;
    private static final int OVERHEAD_CHARS = 512;

    record Parked(Dialer.Ended end, boolean keepsPlace) {}

    private final Map<String, Deque<Parked>> byShard = new TreeMap<>();
    private long chars;

    List<String> shards() {
        return List.copyOf(byShard.keySet());
    }

    /** Returns whether it may give up its place. */
    boolean park(Dialer.Ended end) {
        boolean fits = chars < MOST_CHARS;
        add(new Parked(end, !fits));
        return fits;
    }

    void add(Parked parked) {
        chars += parked.keepsPlace() ? 0 : charsOf(parked.end());
        byShard.computeIfAbsent(parked.end().attempt().shard(), _ -> new ArrayDeque<>())
                .add(parked);
    }

    Dialer.@Nullable Ended first(String shard) {
        Deque<Parked> ends = byShard.get(shard);
        return ends == null ? null : ends.element().end();
    }

    Parked removeFirst(String shard) {
        Deque<Parked> ends = Objects.requireNonNull(byShard.get(shard));
        Parked parked = ends.remove();
        if (ends.isEmpty()) {
            byShard.remove(shard);
        }
        chars -= parked.keepsPlace() ? 0 : charsOf(parked.end());
        return parked;
    }

    private static long charsOf(Dialer.Ended end) {
        return OVERHEAD_CHARS
                + (long) end.attempt().request().body().length()
                + (end.reply() instanceof OutsideReply.Answered answered
                        ? answered.body().length()
                        : 0);
    }
}
