package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Who wrote each key since the oldest frame at which an update is being tried, and what time each shard was last told. */
public final class RecentWrites {
    /** The frame of an update that made no reads. */
    static final long NO_FRAME = -1;

    /**
     * A key's last write, and the stamp of the last one before it that was tried at another frame.
     */
    private record Write(long stamp, long frame, long earlierStamp) {}

    private record Unindexed(List<byte[]> keys, long stamp, long frame) {}

    private record Told(long stamp, long timeMicros) {}

    private final Map<String, Told> times = new HashMap<>();

    /** Most are forgotten before any update has asked about a conflict. */
    private final ArrayDeque<Unindexed> unindexed = new ArrayDeque<>();

    private final TreeMap<byte[], Write> writes = new TreeMap<>(Arrays::compareUnsigned);
    private int sizeAfterSweep;

    void add(Set<byte[]> keys, long stamp, long frame) {
        // The set would keep the values too.
        unindexed.add(new Unindexed(List.copyOf(keys), stamp, frame));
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

    private void index(List<byte[]> keys, long stamp, long frame) {
        for (byte[] key : keys) {
            writes.merge(
                    key,
                    new Write(stamp, frame, 0),
                    (last, _) -> new Write(stamp, frame, last.frame() == frame ? last.earlierStamp() : last.stamp()));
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
        for (Unindexed next = unindexed.poll(); next != null; next = unindexed.poll()) {
            index(next.keys(), next.stamp(), next.frame());
        }
        for (Range range : reads) {
            for (Write write : writes.subMap(range.from(), range.to()).values()) {
                if (counts.test(write)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Forgets writes at or before a stamp, once enough have gathered to be worth a sweep. */
    public void forgetUpTo(long stamp) {
        while (!unindexed.isEmpty() && unindexed.element().stamp() <= stamp) {
            unindexed.remove();
        }
        if (writes.size() > 2 * sizeAfterSweep + 64) {
            writes.values().removeIf(write -> write.stamp() <= stamp);
            sizeAfterSweep = writes.size();
        }
    }
}
