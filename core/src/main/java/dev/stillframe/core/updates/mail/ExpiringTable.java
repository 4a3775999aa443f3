package dev.stillframe.core.updates.mail;

import dev.stillframe.core.app.RowExpiry;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of when the rows of one shard's table expire. It divides the keys into stretches of up to a thousand rows.
 * No row of a stretch is due before the stretch is, unless that row is being looked at just now.
 */
final class ExpiringTable {
    private static final int STRETCH_ROWS = 1024;
    private static final int STRETCH_BYTES = 1 << 20;
    private static final long UNREAD = 0;

    /** A stretch waits for this part of the lifetime, so a row is read about this often before it expires, however the keys lie. */
    private static final int READS_PER_LIFETIME = 20;

    private static final long LEAST_DELAY_MICROS = 1_000_000;

    /**
     * What was found in a stretch.
     *
     * @param expired the keys of the rows that seem to be due
     * @param dueMicros when the first of the others is
     * @param rest the key after the last row, if there may be more
     */
    record Reading(List<byte[]> expired, long dueMicros, boolean sparse, byte @Nullable [] rest) {}

    final Shard shard;
    final TableType type;
    final RowExpiry expiry;

    private final byte[] end;
    private final long delayMicros;

    /** By each stretch's first key, when it is due. */
    private final TreeMap<byte[], Long> stretches = new TreeMap<>(Arrays::compareUnsigned);

    /** The same, soonest first. */
    private final TreeSet<Map.Entry<byte[], Long>> byTime = new TreeSet<>(Map.Entry.<byte[], Long>comparingByValue()
            .thenComparing(Map.Entry.comparingByKey(Arrays::compareUnsigned)));

    ExpiringTable(Shard shard, TableType type, RowExpiry expiry) {
        byte[] first = new Encoder(Long.BYTES).i64(shard.prefixOf(type)).toBytes();
        this.shard = shard;
        this.type = type;
        this.expiry = expiry;
        this.end = StateKeys.after(first);
        this.delayMicros = Math.max(LEAST_DELAY_MICROS, expiry.lifetimeMicros() / READS_PER_LIFETIME);
        set(first, UNREAD);
    }

    /** The time of day at which the {@link #first} stretch should be read. */
    long readAtMicros() {
        long dueMicros = byTime.first().getValue();
        return dueMicros == UNREAD || dueMicros == RowExpiry.NEVER ? dueMicros : dueMicros + delayMicros;
    }

    /** Hears that a row is due at a time. */
    void note(byte[] key, long dueMicros) {
        Map.Entry<byte[], Long> stretch = Objects.requireNonNull(stretches.floorEntry(key));
        if (dueMicros < stretch.getValue()) {
            set(stretch.getKey(), Math.max(UNREAD, dueMicros));
        }
    }

    /** Hands out the stretch that is due first. Whatever is written to it from now on is noted afresh. */
    Range first() {
        byte[] from = byTime.first().getKey();
        set(from, RowExpiry.NEVER);
        return new Range(from, Objects.requireNonNullElse(stretches.higherKey(from), end), STRETCH_ROWS, false);
    }

    /** For any thread. */
    Reading read(Rows state, Range stretch, long nowMicros) {
        List<Entry> rows = stretch.scan(state, STRETCH_BYTES);
        List<byte[]> expired = new ArrayList<>();
        long firstMicros = RowExpiry.NEVER;
        for (Entry row : rows) {
            long dueMicros = expiry.dueMicros(row.value(), 0, row.value().length);
            if (dueMicros <= nowMicros) {
                expired.add(row.key());
            } else {
                firstMicros = Math.min(firstMicros, dueMicros);
            }
        }
        long bytes = Range.bytesOf(rows);
        boolean full = rows.size() == STRETCH_ROWS || bytes > STRETCH_BYTES;
        boolean sparse = rows.size() == expired.size() || (rows.size() < STRETCH_ROWS / 8 && bytes < STRETCH_BYTES / 8);
        return new Reading(
                expired,
                firstMicros,
                sparse,
                full ? Range.of(rows.getLast().key()).to() : null);
    }

    /** Splits a stretch that was too long. One that is sparse takes in the next. */
    void learn(Range stretch, Reading reading) {
        byte[] rest = reading.rest();
        if (rest != null && Arrays.compareUnsigned(rest, stretch.to()) < 0) {
            set(rest, UNREAD);
        }
        Map.Entry<byte[], Long> next = stretches.higherEntry(stretch.from());
        if (reading.sparse() && next != null) {
            stretches.remove(next.getKey());
            byTime.remove(next);
            note(stretch.from(), next.getValue());
        }
        note(stretch.from(), reading.dueMicros());
    }

    private void set(byte[] from, long dueMicros) {
        Long before = stretches.put(from, dueMicros);
        if (before != null) {
            byTime.remove(Map.entry(from, before));
        }
        byTime.add(Map.entry(from, dueMicros));
    }
}
