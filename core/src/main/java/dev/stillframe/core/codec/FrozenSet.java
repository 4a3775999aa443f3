package dev.stillframe.core.codec;

import java.util.AbstractSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set that a {@link SetCodec} has read or isolated. It finds a member by its bytes, and failing that by a hand-written
 * {@code equals}, as the hash set that it is a copy of would.
 */
final class FrozenSet extends AbstractSet<@Nullable Object> {
    final FrozenList members;
    private final KeyCodec key;

    /** Null until a member is sought, if the order alone shows that the members differ. */
    private volatile @Nullable Map<Object, Integer> positions;

    /** Null if members are equal only when their bytes are. */
    private final @Nullable ServiceCode ownEquals;

    /** Null until a member's bytes are sought in vain. */
    private volatile @Nullable Map<Object, Integer> positionsByEquals;

    FrozenSet(FrozenList members, KeyCodec key, @Nullable ServiceCode ownEquals) {
        this.ownEquals = ownEquals;
        this.members = members;
        this.key = key;
        if (!ascends(members, key)) {
            positions();
        }
    }

    /** Throws if a set of these members could not be read back. It keeps nothing. */
    static void check(FrozenList members, KeyCodec key) {
        if (!ascends(members, key)) {
            var _ = index(members, key);
        }
    }

    private static boolean ascends(FrozenList members, KeyCodec key) {
        Object last = null;
        for (Object next : members.items()) {
            boolean above = key.value.type.isInstance(next)
                    && switch (next) {
                        case String text -> last == null || text.compareTo((String) last) > 0;
                        case Long number -> last == null || number > (Long) last;
                        case Integer number -> last == null || number > (Integer) last;
                        case null, default -> false;
                    };
            if (!above) {
                return false;
            }
            last = next;
        }
        return true;
    }

    private Map<Object, Integer> positions() {
        Map<Object, Integer> known = positions;
        if (known == null) {
            // A record is sought by a copy of its key's bytes.
            HeapAccount.add((long) members.size() * HeapAccount.INDEXED_BYTES * (key instanceof RecordKey ? 2 : 1));
            known = index(members, key);
            positions = known;
        }
        return known;
    }

    private static Map<Object, Integer> index(FrozenList members, KeyCodec key) {
        Map<Object, Integer> found = HashMap.newHashMap(members.size());
        for (int i = 0; i < members.size(); i++) {
            try {
                if (found.put(key.identity(members.get(i)), i) != null) {
                    throw new BadValueException("duplicate key");
                }
            } catch (BadValueException e) {
                throw e.inItem(i);
            }
        }
        return found;
    }

    /** Where the member stands, or -1. */
    int positionOf(@Nullable Object member) {
        if (!key.value.type.isInstance(member)) {
            return -1;
        }
        int position = positionOfBytes(member);
        return position >= 0 || ownEquals == null || Version4.rulesApply()
                ? position
                : positionsBy(ownEquals).getOrDefault(member, -1);
    }

    /** For a set that a client has sent. One that is stored must stay readable, whatever its members' {@code equals} has become. */
    FrozenSet requireUnequalMembers() {
        if (hasEqualMembers()) {
            throw new BadValueException("duplicate key");
        }
        return this;
    }

    /** For each member, the place of the first that equals it. */
    int[] firstEquals() {
        Map<Object, Integer> firsts = positionsBy(Objects.requireNonNull(ownEquals));
        return IntStream.range(0, size())
                .map(place -> firsts.getOrDefault(members.get(place), place))
                .toArray();
    }

    boolean hasEqualMembers() {
        return ownEquals != null
                && !Version4.rulesApply()
                && positionsBy(ownEquals).size() < size();
    }

    private Map<Object, Integer> positionsBy(ServiceCode code) {
        Map<Object, Integer> known = positionsByEquals;
        if (known == null) {
            HeapAccount.add(2L * members.size() * HeapAccount.INDEXED_BYTES);
            known = code.placesOf(members);
            positionsByEquals = known;
        }
        return known;
    }

    private int positionOfBytes(@Nullable Object member) {
        try {
            return positions().getOrDefault(key.identity(member), -1);
        } catch (BadValueException notAKey) {
            return -1;
        }
    }

    @Override
    public boolean contains(@Nullable Object member) {
        return positionOf(member) >= 0;
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
        return members.iterator();
    }

    @Override
    public Spliterator<@Nullable Object> spliterator() {
        return Spliterators.spliterator(this, Spliterator.DISTINCT | Spliterator.ORDERED);
    }

    @Override
    public int size() {
        return members.size();
    }
}
