package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One table's hashes for the parts of its keys that have no {@code hashCode} of their own, such as an array in a list. They follow
 * the order in which the table met those parts. With the JVM's hashes, chance would decide which keys collide, and so whose
 * {@code equals} is called.
 */
@SuppressWarnings("IdentityHashMapUsage")
final class Identities {
    private static final int ENTRY_BYTES = 40;

    private @Nullable IdentityHashMap<Object, Integer> hashes;

    /** For a lookup. It changes nothing, since threads share the tables of constants. */
    int known(Object part) {
        return hashes == null ? 0 : hashes.getOrDefault(part, 0);
    }

    /** For a key that the table may take. */
    int knownOrNew(Object part) {
        if (hashes == null) {
            hashes = new IdentityHashMap<>(2);
        }
        Integer hash = hashes.get(part);
        if (hash == null) {
            Meter.charge(1, ENTRY_BYTES);
            hash = scatter(hashes.size() + 1);
            hashes.put(part, hash);
        }
        return hash;
    }

    /** The last step of MurmurHash3. Lists and sets of small numbers would collide. */
    private static int scatter(int number) {
        int hash = (number ^ (number >>> 16)) * 0x85EBCA6B;
        hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
        return hash ^ (hash >>> 16);
    }
}
