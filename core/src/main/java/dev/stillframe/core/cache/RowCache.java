package dev.stillframe.core.cache;

import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows, each with the frame at which it was fetched. An entry stays until its key's hash appears in a
 * stream of changes, or newer entries overwrite it. Entries lie in a {@link Ring}, so the collector sees few objects.
 */
public final class RowCache {
    /** What {@link #copy} returns for a row that is known to be absent. */
    public static final byte[] ABSENT = new byte[0];

    /** What an entry takes beside its key and value. */
    public static final int ENTRY_OVERHEAD_BYTES = 14;

    public static final int MOST_ENTRY_BYTES = 16 << 10;

    private static final int WAYS = 8;
    private static final int RING_BYTES_PER_SLOT = 32;
    private static final int RECENT_SLOTS = 1 << 12;

    /** On a grid, more groups' changes go by while a row is fetched, and at an older frame. */
    private static final int RECENT_SLOTS_ON_GRID = 1 << 19;

    /** A slot has 32 bits for a position, so the ring starts afresh before they wrap. */
    private static final long LAST_POSITION = (1L << 34) - (1 << 20);

    private final Ring ring;
    private final Encoder scratch = new Encoder();

    /** A key's hash, then its entry's position in fours. Zero is free. */
    private long[] slots = new long[WAYS];

    /** By hash, a stamp no earlier than the last change of any key with that hash. */
    private final long[] changedAt;

    private int taken;

    public RowCache(long bytes, boolean onGrid) {
        this.ring = new Ring(bytes);
        this.changedAt = new long
                [onGrid
                        ? Math.clamp(Long.highestOneBit(ring.capacity() / 64), RECENT_SLOTS, RECENT_SLOTS_ON_GRID)
                        : RECENT_SLOTS];
    }

    /** The row that was found, {@link #ABSENT}, or null if none was. */
    public static byte @Nullable [] copy(@Nullable Decoder found) {
        return found == null ? null : Objects.requireNonNullElse(found.optionalBytes(), ABSENT);
    }

    /** The row as optional bytes, if it was fetched at a frame from {@code oldest} to {@code frame}, or else null. */
    @Nullable
    public Decoder find(int group, byte[] key, int keyHash, long oldest, long frame) {
        int hash = mix(group, keyHash);
        int bucket = bucketOf(hash);
        for (int way = bucket; way < bucket + WAYS; way++) {
            long position = positionOf(slots[way]);
            Decoder entry = (int) (slots[way] >>> 32) == hash ? ring.read(position) : null;
            if (entry == null) {
                continue;
            }
            long fetchedAt = entry.i64();
            if (entry.varint() != group || !hasKey(entry, key)) {
                continue;
            }
            if (fetchedAt < oldest || fetchedAt > frame) {
                return null;
            }
            if (ring.head() - position <= ring.capacity() / 2) {
                return entry;
            }
            // A second chance: rows that are in use stay, and rows that were read once go.
            slots[way] = write(group, key, hash, entry.optionalBytes(), fetchedAt);
            return find(group, key, keyHash, oldest, frame);
        }
        return null;
    }

    /** Keeps a row that was fetched at a frame, unless a change since then has already gone by. */
    public void put(int group, byte[] key, int keyHash, byte @Nullable [] value, long frame) {
        int hash = mix(group, keyHash);
        if (changedAt[hash & (changedAt.length - 1)] > frame) {
            return;
        }
        putUnguarded(group, key, keyHash, value, frame);
    }

    /** The caller must then repeat every change that has gone by since the frame. */
    public void putUnguarded(int group, byte[] key, int keyHash, byte @Nullable [] value, long frame) {
        int hash = mix(group, keyHash);
        int size = 2 * ENTRY_OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
        if (size > Math.min(MOST_ENTRY_BYTES, ring.mostEntryBytes())) {
            return;
        }
        if (taken > slots.length / 3 && 2L * slots.length <= ring.capacity() / RING_BYTES_PER_SLOT) {
            doubleSlots();
        }
        int bucket = bucketOf(hash);
        int victim = bucket;
        for (int way = bucket; way < bucket + WAYS; way++) {
            if ((int) (slots[way] >>> 32) == hash) {
                victim = way;
                break;
            }
            victim = positionOf(slots[way]) < positionOf(slots[victim]) ? way : victim;
        }
        taken += slots[victim] == 0 ? 1 : 0;
        slots[victim] = write(group, key, hash, value, frame);
    }

    /** Drops every row whose key has this hash. */
    public void changed(int group, int keyHash, long stamp) {
        int hash = mix(group, keyHash);
        int recent = hash & (changedAt.length - 1);
        changedAt[recent] = Math.max(changedAt[recent], stamp);
        int bucket = bucketOf(hash);
        for (int way = bucket; way < bucket + WAYS; way++) {
            if ((int) (slots[way] >>> 32) == hash && slots[way] != 0) {
                slots[way] = 0;
                taken--;
            }
        }
    }

    public long capacity() {
        return ring.capacity();
    }

    public long usedBytes() {
        return Math.min(ring.head(), ring.capacity());
    }

    /** For {@link Warming}. The result means nothing. */
    long touchIndex(int hash) {
        return slots[bucketOf(hash)] + slots[bucketOf(hash) + WAYS - 1];
    }

    int touchEntry(long position) {
        return ring.touch(position);
    }

    /** The position of an entry with this hash, or 0. */
    long locate(int hash) {
        int bucket = bucketOf(hash);
        long found = 0;
        for (int way = bucket; way < bucket + WAYS; way++) {
            found = (int) (slots[way] >>> 32) == hash ? slots[way] : found;
        }
        return ring.holds(positionOf(found)) ? positionOf(found) : 0;
    }

    private long write(int group, byte[] key, int hash, byte @Nullable [] value, long frame) {
        if (ring.head() > LAST_POSITION) {
            Arrays.fill(slots, 0);
            taken = 0;
            ring.rewind();
        }
        long position = ring.append(
                scratch.truncate(0).i64(frame).varint(group).bytes(key).optionalBytes(value));
        return (long) hash << 32 | position >>> 2;
    }

    /** Each slot keeps its way, in one of the two buckets that its own becomes. */
    private void doubleSlots() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int at = 0; at < old.length; at++) {
            if (old[at] != 0) {
                slots[bucketOf((int) (old[at] >>> 32)) + at % WAYS] = old[at];
            }
        }
    }

    private static boolean hasKey(Decoder entry, byte[] key) {
        int length = entry.count();
        int start = entry.skip(length);
        return Arrays.equals(entry.buffer(), start, start + length, key, 0, key.length);
    }

    /** Every group has a deployment's row under the same key, and they must not crowd one bucket. */
    static int mix(int group, int keyHash) {
        return keyHash + group * 0x9E3779B9;
    }

    private int bucketOf(int hash) {
        return hash & (slots.length - WAYS);
    }

    private static long positionOf(long slot) {
        return (slot & 0xFFFF_FFFFL) << 2;
    }
}
