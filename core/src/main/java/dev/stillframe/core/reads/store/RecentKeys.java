package dev.stillframe.core.reads.store;

import java.util.BitSet;

/** What has lately happened to keys, by their hashes. A collision costs a fetch, never a wrong answer. */
final class RecentKeys {
    private static final int STORE_BYTES_PER_SLOT = 4096;
    private static final int STORE_BYTES_PER_BIT = 32;
    private static final int MOST_BITS = 1 << 25;
    private static final int FEWEST_SLOTS = 64;
    private static final int MOST_SLOTS = 1 << 16;

    /** A stamp no earlier than the last change of any key with that hash, outside the tables that are held whole. */
    private final long[] changedAt;

    /** The keys that have been fetched once. It is emptied when a quarter of its bits are set. */
    private final BitSet fetched = new BitSet(0);

    private final int fetchedBits;
    private int fetchedCount;

    RecentKeys(long storeBytes) {
        fetchedBits = Integer.highestOneBit(Math.clamp(storeBytes / STORE_BYTES_PER_BIT, FEWEST_SLOTS, MOST_BITS));
        changedAt = new long
                [Integer.highestOneBit(Math.clamp(storeBytes / STORE_BYTES_PER_SLOT, FEWEST_SLOTS, MOST_SLOTS))];
    }

    void changed(byte[] key, int length, long stamp) {
        int slot = slotOf(key, length);
        changedAt[slot] = Math.max(changedAt[slot], stamp);
    }

    long changedAt(byte[] key) {
        return changedAt[slotOf(key, key.length)];
    }

    /** Notes that a row has been fetched, and returns whether it had been before, not long ago. */
    boolean isFetchedAgain(byte[] key) {
        int bit = hash(key, key.length) & (fetchedBits - 1);
        if (fetched.get(bit)) {
            return true;
        }
        if (++fetchedCount > fetchedBits / 4) {
            fetched.clear();
            fetchedCount = 0;
        }
        fetched.set(bit);
        return false;
    }

    private int slotOf(byte[] key, int length) {
        return hash(key, length) & (changedAt.length - 1);
    }

    private static int hash(byte[] key, int length) {
        return (int) (Keys.hash(key, length) >>> Integer.SIZE);
    }
}
