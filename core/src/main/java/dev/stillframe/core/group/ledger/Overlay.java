package dev.stillframe.core.group.ledger;

import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A block's writes so far, on top of the state before it. It keeps the arrays that it is given. Any threads may read it once nobody writes. */
public final class Overlay implements WritableRows {
    private record Write(byte @Nullable [] value, OptionalLong shardKeyHash) {}

    private static final Write DELETED = new Write(null, OptionalLong.empty());

    private static final int FEW_WORDS = 16;
    private static final int MOST_WORDS = 256;

    private final Rows base;
    private final NavigableMap<byte[], Write> writes;

    /** A bit for the hash of each written key. Most rows that a block reads it has not written, and those need no search. */
    private long[] written;

    public Overlay(Rows base) {
        this(base, new TreeMap<>(Arrays::compareUnsigned), new long[FEW_WORDS]);
    }

    private Overlay(Rows base, NavigableMap<byte[], Write> writes, long[] written) {
        this.base = base;
        this.writes = writes;
        this.written = written;
    }

    /** The same writes on other rows that equal its base, so that a chain of overlays stays short. */
    public Rows over(Rows equal) {
        return new Overlay(equal, writes, written);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        int bit = bitOf(key);
        Write write = (written[bit / Long.SIZE] & (1L << bit)) == 0 ? null : writes.get(key);
        if (write == null) {
            return base.get(key);
        }
        return write.value() == null ? null : write.value().clone();
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        List<Entry> rows = new ArrayList<>();
        Range rest = new Range(from, to, limit, backward);
        long leftBytes = maxBytes;
        while (!rest.isEmpty()) {
            List<Entry> stored = rest.scan(base, leftBytes);
            if (rows.isEmpty() && writes.subMap(rest.from(), rest.to()).isEmpty()) {
                return stored;
            }
            // The base stopped early if its rows fill the scan, though some of them may prove to be deleted.
            Range seen = Range.bytesOf(stored) > leftBytes
                    ? new Range(rest.from(), rest.to(), stored.size(), backward).seenBy(stored)
                    : rest.seenBy(stored);
            for (Entry row : merge(stored, seen, limit - rows.size())) {
                rows.add(row);
                leftBytes -= row.key().length + row.value().length;
                if (rows.size() == limit || leftBytes < 0) {
                    return rows;
                }
            }
            rest = backward ? new Range(from, seen.from(), limit, true) : new Range(seen.to(), to, limit, false);
        }
        return rows;
    }

    @Override
    public byte @Nullable [] firstKey(byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return null;
        }
        byte[] stored = base.firstKey(from, to);
        while (stored != null
                && writes.containsKey(stored)
                && writes.get(stored).value() == null) {
            stored = base.firstKey(Range.of(stored).to(), to);
        }
        for (Map.Entry<byte[], Write> write :
                writes.subMap(from, stored == null ? to : stored).entrySet()) {
            if (write.getValue().value() != null) {
                return write.getKey().clone();
            }
        }
        return stored;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        put(key, value, OptionalLong.empty());
    }

    public void put(byte[] key, byte[] value, OptionalLong shardKeyHash) {
        if (key.length > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("a key of " + key.length + " bytes is longer than " + MAX_KEY_BYTES);
        }
        write(key, new Write(value, shardKeyHash));
    }

    @Override
    public void delete(byte[] key) {
        write(key, DELETED);
    }

    private void write(byte[] key, Write write) {
        writes.put(key, write);
        mark(key);
        if (written.length < MOST_WORDS && writes.size() > 4 * FEW_WORDS) {
            written = new long[MOST_WORDS];
            writes.keySet().forEach(this::mark);
        }
    }

    private void mark(byte[] key) {
        int bit = bitOf(key);
        written[bit / Long.SIZE] |= 1L << bit;
    }

    private int bitOf(byte[] key) {
        return (Arrays.hashCode(key) * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(written.length * Long.SIZE - 1);
    }

    public boolean isEmpty() {
        return writes.isEmpty();
    }

    /** The writes to some of the keys. */
    public Changes changes(Predicate<byte[]> chosen) {
        long bytes = 0;
        for (Map.Entry<byte[], Write> write : writes.entrySet()) {
            byte[] value = write.getValue().value();
            if (chosen.test(write.getKey())) {
                bytes += Changes.Builder.ROW_BYTES + write.getKey().length + (value == null ? 0 : value.length);
            }
        }
        var changes = new Changes.Builder(Math.toIntExact(bytes));
        writes.forEach((key, write) -> {
            if (!chosen.test(key)) {
                return;
            }
            if (write.value() == null) {
                changes.delete(key);
            } else if (write.shardKeyHash().isPresent()) {
                changes.put(key, write.value(), write.shardKeyHash().getAsLong());
            } else {
                changes.put(key, write.value());
            }
        });
        return changes.build();
    }

    /** The first rows of a range, given all that the base has in it. */
    private List<Entry> merge(List<Entry> stored, Range range, int limit) {
        NavigableMap<byte[], Write> own = writes.subMap(range.from(), true, range.to(), false);
        List<Entry> rows = new ArrayList<>();
        int next = 0;
        for (Map.Entry<byte[], Write> write : (range.backward() ? own.descendingMap() : own).entrySet()) {
            int order = -1;
            while (order < 0 && next < stored.size()) {
                order = Arrays.compareUnsigned(stored.get(next).key(), write.getKey()) * (range.backward() ? -1 : 1);
                if (order < 0) {
                    rows.add(stored.get(next));
                }
                next += order <= 0 ? 1 : 0;
            }
            byte[] value = write.getValue().value();
            if (value != null) {
                rows.add(new Entry(write.getKey().clone(), value.clone()));
            }
            if (rows.size() >= limit) {
                return rows;
            }
        }
        rows.addAll(stored.subList(next, stored.size()));
        return rows;
    }
}
