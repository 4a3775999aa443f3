package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.ledger.Overlay;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One run of an update: what it read, and the writes and messages that take effect together or not at all. */
public final class Transaction implements WritableRows {
    /** A letter, and where it goes. */
    public record Posting(Channel channel, int group, Letter letter) {}

    private static final byte[] DELETED = new byte[0];

    /** A write, and what the transaction had written there before. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Undo(byte[] key, byte @Nullable [] before) {}

    private final Rows state;

    // Null unless the update is atomic.
    private final @Nullable AtomicRows atomic;
    private final @Nullable List<Undo> undos;
    private final TreeMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    private final Gaps gaps = new Gaps();
    private final List<Range> reads = new ArrayList<>();
    private final List<Posting> postings = new ArrayList<>();
    private final List<Posting> timed = new ArrayList<>();
    private OptionalLong shardKeyHash = OptionalLong.empty();
    /** The last row that it read from the state, which is nearly always the next that it replaces. */
    private byte @Nullable [] lastKey;

    private byte @Nullable [] lastValue;
    private int deletes;
    private long bytes;
    private long addedBytes;
    private long loggedBytes;
    private long rowsTouched;
    private long writeCount;
    private long ids;

    private boolean madeIds;
    private @Nullable String timedShard;

    Transaction(Rows state, long ids) {
        this.state = state;
        this.ids = ids;
        this.atomic = state instanceof AtomicRows rows ? rows : null;
        this.undos = atomic == null ? null : new ArrayList<>();
    }

    /** Null unless the update is atomic. */
    public @Nullable AtomicRows atomicRows() {
        return atomic;
    }

    /** For an atomic update: what {@link #undoTo} needs to come back here. */
    int savepoint() {
        return Objects.requireNonNull(undos).size();
    }

    /** Takes back the writes since a savepoint. They still count against its limits, and what it read stays read. */
    void undoTo(int savepoint) {
        while (Objects.requireNonNull(undos).size() > savepoint) {
            Undo last = undos.removeLast();
            writes.compute(last.key(), (_, _) -> last.before());
            gaps.fill(last.key());
        }
    }

    public List<Range> reads() {
        return reads;
    }

    public Set<byte[]> writtenKeys() {
        return writes.keySet();
    }

    public boolean writesIn(Range range) {
        byte[] first = writes.ceilingKey(range.from());
        return first != null && Arrays.compareUnsigned(first, range.to()) < 0;
    }

    public boolean hasMadeIds() {
        return madeIds;
    }

    /** The shard where the update began, if it has asked for the time. */
    public @Nullable String timedShard() {
        return timedShard;
    }

    void noteTimeIn(String shard) {
        timedShard = shard;
    }

    public List<Posting> postings() {
        return postings;
    }

    /** The timers that it has set. */
    public List<Posting> timers() {
        return timed;
    }

    /** A row as it is by now. This counts as no read, and against no limit. */
    public byte @Nullable [] peek(byte[] key) {
        byte[] written = writes.get(key);
        if (written != null) {
            return written == DELETED ? null : written;
        }
        return Arrays.equals(key, lastKey) ? lastValue : state.get(key);
    }

    /** The state that it began with. */
    Rows base() {
        return state;
    }

    void noteTimer(Posting posting) {
        timed.add(posting);
    }

    /** By how many bytes the service's tables would grow. It looks up every row that was written. */
    public long growth() {
        return growth(key -> atomic == null || atomic.isOwn(key));
    }

    /** The same for some of the rows. */
    public long growth(Predicate<byte[]> chosen) {
        long growth = 0;
        for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
            if (!chosen.test(write.getKey())) {
                continue;
            }
            byte[] old = state.get(write.getKey());
            growth += write.getValue() == DELETED ? 0 : write.getKey().length + HeapBytes.of(write.getValue().length);
            growth -= old == null ? 0 : write.getKey().length + HeapBytes.of(old.length);
        }
        return growth;
    }

    /** The bytes that it has read and written. */
    public long bytes() {
        return bytes;
    }

    /** The bytes of its writes and messages, which is the most that it can add to the state. */
    public long addedBytes() {
        return addedBytes;
    }

    /** About the most that its writes and messages take in the log. */
    long loggedBytes() {
        return loggedBytes;
    }

    /** False in a block of format 1, whose log entry held no writes. */
    boolean isLogged() {
        return !(state instanceof Draft);
    }

    long writeCount() {
        return writeCount;
    }

    /** What counts against the limit on allocation. */
    long allocatedBytes() {
        return bytes + Range.ROW_OVERHEAD_BYTES * rowsTouched;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        rowsTouched++;
        byte[] value = writes.get(key);
        if (value == null) {
            reads.add(Range.of(key));
            value = state.get(key);
            lastKey = key;
            lastValue = value;
        }
        bytes += key.length + (value == null ? 0 : value.length);
        return value == DELETED ? null : value;
    }

    List<Entry> scan(Range range, long maxBytes) {
        if (range.isEmpty()) {
            return List.of();
        }
        Range rest = gaps.skip(range);
        List<Entry> stored = rest.isEmpty() ? List.of() : storedFor(rest, maxBytes);
        NavigableMap<byte[], byte[]> own = rest.isEmpty() ? Collections.emptyNavigableMap() : writesUpTo(stored, rest);
        List<Entry> rows =
                own.isEmpty() ? stored.subList(0, Math.min(stored.size(), range.limit())) : merge(stored, own, range);
        long storedBytes = Range.bytesOf(stored);
        if (deletes > 0 && !rows.isEmpty() && storedBytes <= maxBytes) {
            gaps.note(range, rows.getFirst().key());
        }
        bytes += Math.max(storedBytes, Range.bytesOf(rows));
        rowsTouched += 1 + stored.size();
        reads.add(range.seenBy(rows));
        return rows;
    }

    /** Enough stored rows to fill a scan without those that it has deleted. */
    private List<Entry> storedFor(Range range, long maxBytes) {
        long most = Math.min(Integer.MAX_VALUE, (long) range.limit() + deletes);
        for (long limit = range.limit(); ; limit = Math.min(2 * limit, most)) {
            List<Entry> stored = state.scan(range.from(), range.to(), (int) limit, maxBytes, range.backward());
            if (limit == most || stored.size() < limit || fills(stored, range)) {
                return stored;
            }
        }
    }

    private boolean fills(List<Entry> stored, Range range) {
        return stored.size() >= range.limit()
                && (deletes == 0
                        || stored.stream()
                                        .filter(row -> writes.get(row.key()) != DELETED)
                                        .count()
                                >= range.limit());
    }

    /** Its writes in a range, but none beyond the stored rows if those fill the scan. */
    private NavigableMap<byte[], byte[]> writesUpTo(List<Entry> stored, Range range) {
        Range seen = fills(stored, range) ? range.seenBy(stored) : range;
        return writes.subMap(seen.from(), true, seen.to(), false);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        return scan(new Range(from, to, limit, backward), maxBytes);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        rowsTouched++;
        writeCount++;
        addedBytes += key.length + HeapBytes.of(value.length);
        bytes += key.length + value.length;
        loggedBytes += key.length + value.length + Range.ROW_OVERHEAD_BYTES;
        byte[] before = writes.put(key, value);
        if (atomic != null && undos != null) {
            undos.add(new Undo(key, before));
            atomic.countWrite(key, value);
        }
        if (value != DELETED) {
            gaps.fill(key);
        }
    }

    @Override
    public void delete(byte[] key) {
        deletes++;
        put(key, DELETED);
    }

    void post(Posting posting) {
        rowsTouched++;
        writeCount++;
        addedBytes += posting.letter().bytes();
        bytes += posting.letter().bytes();
        loggedBytes += posting.letter().bytes() + Range.ROW_OVERHEAD_BYTES;
        postings.add(posting);
    }

    long nextId(Settings own) {
        long fresh = Ids.nextCount(ids, own);
        return issue(atomic == null ? fresh : atomic.nextIdCount(fresh), own);
    }

    /** It is never one that an earlier run has set aside, since a shard's new timers are found by their higher ids. */
    long nextTimerId(Settings own) {
        return issue(Ids.nextCount(ids, own), own);
    }

    private long issue(long count, Settings own) {
        madeIds = true;
        ids = Math.max(ids, count);
        return Ids.of(count, own);
    }

    long ids() {
        return ids;
    }

    void addTo(CRC32C crc) {
        writes.forEach((key, value) -> {
            crc.update(key);
            crc.update(value == DELETED ? 0 : 1);
            crc.update(value);
        });
        postings.forEach(posting -> crc.update(posting.letter().argument()));
    }

    void keyedBy(OptionalLong hash) {
        shardKeyHash = hash;
    }

    void applyTo(WritableRows draft) {
        writes.forEach((key, value) -> {
            if (atomic != null && !atomic.isOwn(key)) {
                atomic.amend(draft, key, value == DELETED ? null : value);
            } else if (value == DELETED) {
                draft.delete(key);
            } else if (draft instanceof Overlay overlay) {
                overlay.put(key, value, shardKeyHash);
            } else {
                draft.put(key, value);
            }
        });
    }

    private List<Entry> merge(List<Entry> stored, NavigableMap<byte[], byte[]> own, Range range) {
        TreeMap<byte[], byte[]> merged = new TreeMap<>(Arrays::compareUnsigned);
        stored.forEach(row -> merged.put(row.key(), row.value()));
        int added = 0;
        for (Map.Entry<byte[], byte[]> write : (range.backward() ? own.descendingMap() : own).entrySet()) {
            rowsTouched++;
            if (write.getValue() == DELETED) {
                merged.remove(write.getKey());
            } else {
                merged.put(write.getKey(), write.getValue());
                if (++added == range.limit()) {
                    break;
                }
            }
        }
        return (range.backward() ? merged.descendingMap() : merged)
                .entrySet().stream()
                        .limit(range.limit())
                        .map(row -> new Entry(row.getKey(), row.getValue()))
                        .toList();
    }

    void count(long more) {
        bytes += more;
    }
}
