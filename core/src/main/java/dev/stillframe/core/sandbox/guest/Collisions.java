package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A key that equals nothing, and counts the keys that a hash table compares it with. Looking it up therefore counts
 * those that share a hash, which the table must try one by one unless they can be sorted.
 */
final class Collisions {
    /** Chance alone never gives more, so hashes that come from identities cannot change a price. */
    static final int FREE = 8;

    private static final int ENTRY_BYTES = 40;
    private static final int FIRST_TABLE_BYTES = 128;

    private final Object key;
    private int met;

    Collisions(Object key) {
        this.key = key;
    }

    /** Pays for the entry that took a table to this size, and says whether its key could slow the table. */
    static boolean payForEntry(@Nullable Object key, int size) {
        Meter.charge(2, size == 1 ? FIRST_TABLE_BYTES + ENTRY_BYTES : ENTRY_BYTES);
        return size > FREE && canSlow(key);
    }

    static boolean canSlow(@Nullable Object key) {
        return !(key == null
                || key instanceof String
                || key instanceof Integer
                || key instanceof Long
                || key instanceof Enum
                || key instanceof UUID);
    }

    /** After the lookup: pays for it and for the real one, and says whether that cost anything. */
    boolean pay() {
        if (met <= FREE) {
            return false;
        }
        Meter.charge(met * Costs.weigh(key), 0);
        return true;
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        met++;
        return false;
    }
}
