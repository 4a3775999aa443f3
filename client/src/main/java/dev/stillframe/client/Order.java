package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a set or map that has no order of its own, as the cluster does. Each JVM walks one in another order, and a retry
 * must send the same call.
 */
final class Order {
    private static final Comparator<@Nullable Object> KEYS =
            Comparator.nullsFirst(Comparator.comparing(Order::kindOf).thenComparing(Order::compareAlike));

    private Order() {}

    static final class SetWriter extends JsonSerializer<Object> {
        @Override
        public void serialize(Object given, JsonGenerator out, SerializerProvider provider) throws IOException {
            Set<?> set = (Set<?>) given;
            List<Object> members = new ArrayList<>(set);
            if (!hasOrder(set)) {
                members.sort(KEYS);
            }
            provider.defaultSerializeValue(members, out);
        }
    }

    static List<Map.Entry<?, ?>> entriesOf(Map<?, ?> map) {
        List<Map.Entry<?, ?>> entries = new ArrayList<>(map.entrySet());
        if (!(map instanceof SequencedMap) && !hasOrder(map.keySet())) {
            entries.sort(Comparator.comparing(Map.Entry::getKey, KEYS));
        }
        return entries;
    }

    private static boolean hasOrder(Set<?> set) {
        return set instanceof SequencedSet
                || set instanceof CopyOnWriteArraySet
                || set.spliterator().hasCharacteristics(Spliterator.ORDERED);
    }

    private static String kindOf(Object key) {
        return (key instanceof Enum<?> constant ? constant.getDeclaringClass() : key.getClass()).getName();
    }

    @SuppressWarnings("unchecked") // Both are of one class.
    private static int compareAlike(Object one, Object other) {
        if (one instanceof Record) {
            for (Field field : Shapes.fieldsOf(one.getClass())) {
                int order = KEYS.compare(Shapes.valueOf(field, one), Shapes.valueOf(field, other));
                if (order != 0) {
                    return order;
                }
            }
            return 0;
        }
        return one instanceof Comparable<?> natural
                ? ((Comparable<Object>) natural).compareTo(other)
                : Arrays.compareUnsigned(Json.write(one), Json.write(other));
    }
}
