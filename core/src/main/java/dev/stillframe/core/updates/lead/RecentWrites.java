package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Who wrote each key since the oldest frame at which an update is being tried, and what time each shard was last told. */
public final class RecentWrites {
    /** The frame of an update that made no reads. */
    static final long NO_FRAME = -1;

    /**
     * A key's last write, and the stamp of the last one before it that was tried at another frame.
     */
    private record Write(long stamp, long frame, long earlierStamp) {
        Write followedBy(Write next) {
            return new Write(next.stamp, next.frame, frame == next.frame ? earlierStamp : stamp);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Unindexed(byte[][] keys, long stamp, long frame) {}

    private record Told(long stamp, long timeMicros) {}

    /** Clients choose keys, and an order keeps a map quick even if their hashes collide. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Key(byte[] bytes) implements Comparable<Key> {
        @Override
        public boolean equals(Object other) {
            return other instanceof Key that && Arrays.equals(bytes, that.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }

        @Override
        public int compareTo(Key other) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }
    }

    private final Map<String, Told> times = new HashMap<>();

    /** Most are forgotten before any update has asked about a conflict. */
    private final ArrayDeque<Unindexed> unindexed = new ArrayDeque<>();

    private Map<Key, Write> writes = new HashMap<>();

    /** The same writes, once an update that has scanned asks. Most only get rows, and to sort every write would cost more than they do. */
    private @Nullable NavigableMap<Key, Write> sorted;

    private long newestStamp;
    private long forgottenUpTo;
    private int sizeAfterSweep;

    void add(Set<byte[]> keys, long stamp, long frame) {
        // The set would keep the values too.
        if (!keys.isEmpty()) {
            unindexed.add(new Unindexed(keys.toArray(byte[][]::new), stamp, frame));
        }
    }

    /** Notes rows that the platform has deleted. */
    public void addDeleted(Set<byte[]> keys, long stamp) {
        add(keys, stamp, NO_FRAME);
    }

    void addTime(String shard, long stamp, long timeMicros) {
        times.put(shard, new Told(stamp, timeMicros));
    }

    /** Whether an update of a shard has been committed since a frame, and was told a time later than this one. */
    boolean hasToldLater(String shard, long frame, long timeMicros) {
        Told last = times.get(shard);
        return last != null && last.stamp() > frame && last.timeMicros() > timeMicros;
    }

    private void index(Unindexed next) {
        newestStamp = Math.max(newestStamp, next.stamp());
        var first = new Write(next.stamp(), next.frame(), 0);
        for (byte[] bytes : next.keys()) {
            var key = new Key(bytes);
            Write write = writes.merge(key, first, Write::followedBy);
            if (sorted != null) {
                sorted.put(key, write);
            }
        }
    }

    /** Whether anything read was changed after a frame, other than by updates tried at that very frame. */
    boolean conflictWith(List<Range> reads, long frame) {
        return anyIn(reads, write -> (write.frame() == frame ? write.earlierStamp() : write.stamp()) > frame);
    }

    /** Whether anything read was changed after a frame, by any update. */
    boolean haveChanged(List<Range> reads, long frame) {
        return !reads.isEmpty() && anyIn(reads, write -> write.stamp() > frame);
    }

    private boolean anyIn(List<Range> reads, Predicate<Write> counts) {
        if (writes.size() > 2 * sizeAfterSweep + 64) {
            writes.values().removeIf(write -> write.stamp() <= forgottenUpTo);
            sizeAfterSweep = writes.size();
            sorted = null;
        }
        for (Unindexed next = unindexed.poll(); next != null; next = unindexed.poll()) {
            index(next);
        }
        for (Range range : reads) {
            if (range.isOfOneKey() ? isWritten(range.from(), counts) : isWrittenIn(range, counts)) {
                return true;
            }
        }
        return false;
    }

    private boolean isWritten(byte[] key, Predicate<Write> counts) {
        Write write = writes.get(new Key(key));
        return write != null && counts.test(write);
    }

    private boolean isWrittenIn(Range range, Predicate<Write> counts) {
        sorted = sorted != null ? sorted : new TreeMap<>(writes);
        return sorted.subMap(new Key(range.from()), new Key(range.to())).values().stream()
                .anyMatch(counts);
    }

    /** Lets go of the writes at or before a stamp. Unless those are all, the sweep is left to the worker that next asks. */
    public void forgetUpTo(long stamp) {
        forgottenUpTo = stamp;
        while (!unindexed.isEmpty() && unindexed.element().stamp() <= stamp) {
            unindexed.remove();
        }
        if (newestStamp <= stamp && !writes.isEmpty()) {
            writes = new HashMap<>();
            sorted = null;
            sizeAfterSweep = 0;
        }
    }
}
