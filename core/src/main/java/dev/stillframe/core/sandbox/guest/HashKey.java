package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.sandbox.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the JDK's table holds in place of a key that could run service code. The JDK orders a crowded bin by identity hashes, so
 * it must never compare two such keys itself. A {@link Search} only learns from it which keys share a hash, and then tries
 * them in the order in which they were added. The key's {@code hashCode} runs once, and its {@code compareTo} never.
 */
@SuppressWarnings("ReferenceEquality")
final class HashKey implements Comparable<HashKey> {
    /** Chance alone never gives more, so only a poor hash is charged for. */
    private static final int FREE_COMPARISONS = 8;

    /** Past this many keys of one hash, a lookup also pays for putting each in its order. */
    private static final int FREELY_ORDERED = 256;

    private static final int ORDERING_STEPS = 2;

    /** No caller can choose a string whose lookup would walk, unpaid, past a crowd of these. */
    private static final int SALT = System.identityHashCode(HashKey.class);

    private static final int ENTRY_BYTES = 40;
    private static final int FIRST_TABLE_BYTES = 128;

    /** The count of a table that a log of 0.1.0 has filled. It holds bare keys, as it did then. */
    private static final int BARE = -1;

    private final Object key;
    private final int hash;
    private final boolean byIdentity;

    /** How many were added to its table before it. Until it is added, it comes after them all. */
    private int number = Integer.MAX_VALUE;

    /** Whether its table may hold another of its hash. If not, a search ends at this one. */
    private boolean shared;

    private HashKey(Object key, int hash, boolean byIdentity) {
        this.byIdentity = byIdentity;
        this.key = key;
        this.hash = hash;
    }

    /** Whether the JDK can hash and compare a key without service code, and quickly however many collide. */
    static boolean isPlain(@Nullable Object key) {
        return key instanceof String
                || key instanceof Number
                || key == null
                || key instanceof Enum
                || key instanceof UUID
                || key instanceof Character
                || key instanceof Boolean;
    }

    /** @param added what {@link #countIn} last gave for the table, or 0 */
    static boolean staysBare(int added) {
        return added == BARE || (added == 0 && Version1.isReplaying());
    }

    /** Pays for the entry that took a table to this size, and returns its new count of keys that are not plain. */
    static int countIn(@Nullable Object held, int size, int added) {
        Meter.charge(2, size == 1 ? FIRST_TABLE_BYTES + ENTRY_BYTES : ENTRY_BYTES);
        if (held instanceof HashKey wrapped) {
            wrapped.number = added;
            return added + 1;
        }
        return isPlain(held) ? added : BARE;
    }

    /** The key that service code gave. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    static <K> K shown(Object held) {
        return (K) (held instanceof HashKey wrapped ? wrapped.key : held);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    /** This keeps the JDK's tree in order too, so that it finds one without a walk, and a search can sort them in one pass. */
    @Override
    public int compareTo(HashKey other) {
        return Integer.compare(number, other.number);
    }

    /** Looking it up in a table shows it every key with its hash, and runs no service code. */
    static final class Search {
        private final Object key;
        private final boolean byIdentity;
        private final int hash;
        private @Nullable HashKey first;
        private @Nullable List<HashKey> crowd;

        Search(Object key, ToIntFunction<Object> identities) {
            this.key = key;
            this.byIdentity = Values.hashesByIdentity(key);
            this.hash = (byIdentity ? System.identityHashCode(key) : Values.hashOfKey(key, identities)) ^ SALT;
        }

        /** After that lookup: the table's key that equals this one, or null. */
        @Nullable
        HashKey found() {
            if (crowd == null) {
                return first != null && matches(first) ? first : null;
            }
            if (crowd.size() > FREE_COMPARISONS) {
                long ordering = ORDERING_STEPS * Math.max(0L, crowd.size() - FREELY_ORDERED);
                Meter.charge(crowd.size() * Costs.weigh(key) + ordering, 0);
            }
            for (HashKey each : asAdded(crowd)) {
                if (matches(each)) {
                    return each;
                }
            }
            return null;
        }

        /**
         * A tree shows each key before the later ones below it, and those before the earlier. A stack undoes that, so a sort,
         * which would take several times as long as the rest of the lookup, is needed only for another order.
         */
        private static HashKey[] asAdded(List<HashKey> met) {
            var keys = new HashKey[met.size()];
            int stacked = 0;
            int placed = keys.length;
            for (HashKey next : met) {
                while (stacked > 0 && keys[stacked - 1].number > next.number) {
                    keys[--placed] = keys[--stacked];
                }
                keys[stacked++] = next;
            }
            for (int i = 1; i < keys.length; i++) {
                if (keys[i - 1].number > keys[i].number) {
                    Arrays.sort(keys);
                    break;
                }
            }
            return keys;
        }

        /** The same, or else one that the table may take as its next. */
        HashKey foundOrNew() {
            HashKey found = found();
            if (found != null) {
                return found;
            }
            var next = new HashKey(key, hash, byIdentity);
            if (first != null) {
                first.shared = true;
                next.shared = true;
            }
            return next;
        }

        /** Whether the lookup ended at the only key of this hash, and so has given that one's value. */
        boolean metOnlyKey() {
            return first != null && !first.shared;
        }

        /** Whether two equal records are one object depends on the platform's caches, so it must not save a call. */
        private boolean matches(HashKey held) {
            return key instanceof Record
                    ? key.equals(held.key) || key == held.key
                    : key == held.key || key.equals(held.key);
        }

        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            if (other instanceof HashKey held && (byIdentity ? held.key == key : !held.byIdentity)) {
                meet(held);
                return !held.shared;
            }
            return false;
        }

        /** The JDK shows a bin's first key a second time, in its tree. */
        private void meet(HashKey held) {
            if (held == first) {
                return;
            }
            if (first == null) {
                first = held;
            } else if (crowd == null) {
                crowd = new ArrayList<>(List.of(first, held));
            } else {
                crowd.add(held);
            }
        }
    }
}
