package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code ==} in a method named {@code equals}, which must not call {@code equals}: whether one value could be a copy of the
 * other. It pays only as far as the first difference, since it is mostly a shortcut before a cheaper test.
 */
@SuppressWarnings({"ReferenceEquality", "IdentityHashMapUsage"})
public final class Likeness {
    private record Unread(Iterator<?> first, Iterator<?> second) {}

    private final ArrayDeque<Unread> unread = new ArrayDeque<>(2);

    /** A value may hold another many times, or itself through a view. */
    private final IdentityHashMap<Object, Object> opened = new IdentityHashMap<>(2);

    private Likeness() {}

    public static boolean holds(@Nullable Object first, @Nullable Object second) {
        if (first == second || Meter.current().olderRules) {
            return first == second;
        }
        return hasParts(first) ? new Likeness().compare(first, second) : holdsForWhole(first, second);
    }

    private boolean compare(@Nullable Object first, @Nullable Object second) {
        boolean alike = open(first, second);
        while (alike && !unread.isEmpty()) {
            Unread parts = unread.getLast();
            if (parts.first.hasNext()) {
                Meter.charge(1, 0);
                alike = open(parts.first.next(), parts.second.next());
            } else {
                unread.removeLast();
            }
        }
        return alike;
    }

    /** False if they plainly differ. Otherwise their parts are left to be read. */
    private boolean open(@Nullable Object first, @Nullable Object second) {
        if (first == null || second == null || first == second || !hasParts(first)) {
            return holdsForWhole(first, second);
        }
        if (opened.put(first, second) == second) {
            return true;
        }
        return switch (first) {
            case List<?> list -> second instanceof List<?> other && Values.isReadOnly(other) && queue(list, other);
            case Set<?> set -> second instanceof Set<?> other && Values.isReadOnly(other) && queue(set, other);
            case Map<?, ?> map ->
                second instanceof Map<?, ?> other
                        && Values.isReadOnly(other)
                        && queue(map.values(), other.values())
                        && queue(map.keySet(), other.keySet());
            case Collection<?> _ -> false;
            default ->
                first.getClass() == second.getClass()
                        && Values.parts(first) instanceof Collection<?> fields
                        && Values.parts(second) instanceof Collection<?> others
                        && openFields(fields, others);
        };
    }

    private boolean queue(Collection<?> first, Collection<?> second) {
        unread.addLast(new Unread(first.iterator(), second.iterator()));
        return first.size() == second.size();
    }

    /** The plain ones come first, since two records mostly differ in an id, wherever that stands. */
    private boolean openFields(Collection<?> fields, Collection<?> others) {
        List<@Nullable Object> nested = new ArrayList<>();
        List<@Nullable Object> counterparts = new ArrayList<>();
        Iterator<?> other = others.iterator();
        for (Object field : fields) {
            if (hasParts(field)) {
                nested.add(field);
                counterparts.add(other.next());
            } else if (!holdsForWhole(field, other.next())) {
                return false;
            }
        }
        return queue(nested, counterparts);
    }

    private static boolean hasParts(@Nullable Object value) {
        return value instanceof Composite
                || value instanceof Optional
                || Values.isReadOnly(value)
                || (value instanceof Record && Values.parts(value) != null);
    }

    private static boolean holdsForWhole(@Nullable Object first, @Nullable Object second) {
        if (first == null || second == null || first == second) {
            return first == second;
        }
        // A string keeps its hash, so a long one that differs costs nothing.
        return !(first instanceof String && second instanceof String && first.hashCode() != second.hashCode())
                && Values.same(first, second);
    }
}
