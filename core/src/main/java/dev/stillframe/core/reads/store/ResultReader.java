package dev.stillframe.core.reads.store;

import org.jspecify.annotations.Nullable;

/** One thread's lookups in a {@link ResultRing}, and its prefetching for them. */
public final class ResultReader {
    private static final int MOST_EXPECTED = 64;
    private static final int LINE_BYTES = 64;

    private final ResultRing ring;
    private final long[] hashes = new long[MOST_EXPECTED];
    /** Hashes that have been prefetched, each followed by its slot, which saves a second search. Each serves once. */
    private final long[] searched = new long[2 * MOST_EXPECTED];

    private int expected;
    private byte[] entry = {};

    public ResultReader(ResultRing ring) {
        this.ring = ring;
    }

    /** The hash of a key of at least eight bytes. */
    public static long hashOf(byte[] key, int length) {
        return Keys.hashOfRow(key, length);
    }

    /** The same of eight bytes and a {@link dev.stillframe.core.codec.KeyWord}. */
    public static long hashOf(long first, long keyWord) {
        return Keys.hashOfWord(first, keyWord);
    }

    /** An array that starts with the entry of a hash, or of another like it, and lasts until the next call. Null if there is none. */
    public byte @Nullable [] find(long hash) {
        Region memory = ring.region();
        long slot = memory == null ? ResultRing.NONE : slotOf(memory, hash);
        if (memory == null || slot == ResultRing.NONE) {
            return null;
        }
        if (entry.length == 0) {
            entry = new byte[ring.mostEntryBytes() + LINE_BYTES];
        }
        return ring.copy(memory, slot, entry) ? entry : null;
    }

    /** Whether {@link #find} is likely to give an entry. */
    public boolean mayHave(long hash) {
        Region memory = ring.region();
        return memory != null && ring.slotOf(memory, hash) != ResultRing.NONE;
    }

    /** Names an entry that is likely to be sought soon. */
    public void expect(long hash) {
        hashes[expected++] = hash;
        if (expected == MOST_EXPECTED) {
            prefetch();
        }
    }

    /** Brings the expected entries into the processor's cache, as {@link Lines} does rows. */
    public void prefetch() {
        Region memory = expected == 0 ? null : ring.region();
        if (memory != null) {
            long sum = 0;
            for (int i = 0; i < expected; i++) {
                sum += memory.word(memory.line(ring.bucketOf(hashes[i])));
            }
            for (int i = 0; i < expected; i++) {
                int place = placeOf(hashes[i]);
                searched[place] = hashes[i];
                hashes[i] = ring.slotOf(memory, hashes[i]);
                searched[place + 1] = hashes[i];
            }
            for (int i = 0; i < expected; i++) {
                sum += touch(memory, ring.startOf(hashes[i]), ResultRing.lengthOf(hashes[i]));
            }
            // The sum is kept, or the compiler would leave the loads out.
            hashes[0] = sum;
        }
        expected = 0;
    }

    private long slotOf(Region memory, long hash) {
        int place = placeOf(hash);
        long slot = searched[place + 1];
        if (searched[place] != hash || slot == ResultRing.NONE) {
            return ring.slotOf(memory, hash);
        }
        searched[place + 1] = ResultRing.NONE;
        return slot;
    }

    private static int placeOf(long hash) {
        return 2 * ((int) (hash >>> Integer.SIZE) & (MOST_EXPECTED - 1));
    }

    /** Loads an entry's first four lines. The processor fetches the rest of a longer one by itself. */
    private static long touch(Region memory, long start, int length) {
        long first = start & -LINE_BYTES;
        long last = Math.min(first + 3 * LINE_BYTES, Math.max(first, (start + length - 1) & -LINE_BYTES));
        long end = memory.line(last);
        long line = end - (last - first);
        return memory.word(line)
                + memory.word(Math.min(end, line + LINE_BYTES))
                + memory.word(Math.min(end, line + 2 * LINE_BYTES))
                + memory.word(end);
    }
}
