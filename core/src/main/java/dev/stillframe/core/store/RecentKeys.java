package dev.stillframe.core.store;

/** What has lately happened to keys, by their hashes. A collision costs a fetch, never a wrong answer. */
final class RecentKeys {
    private static final int STORE_BYTES_PER_SLOT = 4096;
    private static final int FEWEST_SLOTS = 64;
    private static final int MOST_SLOTS = 1 << 16;

    /** A stamp no earlier than the last change of any key with that hash, outside the tables that are held whole. */
    private final long[] changedAt;

    RecentKeys(long storeBytes) {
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

    private int slotOf(byte[] key, int length) {
        long hash = 0;
        for (int i = 0; i < length; i++) {
            hash = (hash + key[i]) * 0x9E3779B97F4A7C15L;
        }
        return (int) (hash >>> 40) & (changedAt.length - 1);
    }
}
