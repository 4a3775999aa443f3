package dev.stillframe.core.codec;

import java.util.AbstractSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import org.jspecify.annotations.Nullable;

/** A set that a {@link SetCodec} has read or isolated. It finds members without running their own code. */
final class FrozenSet extends AbstractSet<@Nullable Object> {
    final FrozenList members;
    private final KeyCodec key;

    /** Null until a member is sought, if the order alone shows that the members differ. */
    private volatile @Nullable Map<Object, Integer> positions;

    FrozenSet(FrozenList members, KeyCodec key) {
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
