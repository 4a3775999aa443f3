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
 * The ends of tries whose shards cannot store them yet, as during a hand-over. They take none of their endpoints' room, so the other
 * shards go on. One that does not fit here is forgotten, as by a leader that dies, and its call is tried again with its key.
 */
final class ParkedEnds {
    private static final long MOST_CHARS = 8 << 20;
    private static final int OVERHEAD_CHARS = 512;

    private final Map<String, Deque<Dialer.Ended>> byShard = new TreeMap<>();
    private long chars;

    List<String> shards() {
        return List.copyOf(byShard.keySet());
    }

    void add(Dialer.Ended end) {
        if (chars < MOST_CHARS) {
            chars += charsOf(end);
            byShard.computeIfAbsent(end.attempt().shard(), _ -> new ArrayDeque<>())
                    .add(end);
        }
    }

    Dialer.@Nullable Ended first(String shard) {
        Deque<Dialer.Ended> ends = byShard.get(shard);
        return ends == null ? null : ends.element();
    }

    Dialer.Ended removeFirst(String shard) {
        Deque<Dialer.Ended> ends = Objects.requireNonNull(byShard.get(shard));
        Dialer.Ended end = ends.remove();
        if (ends.isEmpty()) {
            byShard.remove(shard);
        }
        chars -= charsOf(end);
        return end;
    }

    private static long charsOf(Dialer.Ended end) {
        return OVERHEAD_CHARS
                + (long) end.attempt().request().body().length()
                + (end.reply() instanceof OutsideReply.Answered answered
                        ? answered.body().length()
                        : 0);
    }
}
