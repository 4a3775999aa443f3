package dev.stillframe.simulator.scenario;

import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.simulator.Machine;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Weighs the arrays of bytes that a replica can reach, whether or not it counts them. Its disk and links are left out. */
final class HeldArrays {
    private static final ClassValue<Field[]> REFERENCES = new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
            Field[] fields = Stream.<Class<?>>iterate(type, HeldArrays::isOfTheCore, Class::getSuperclass)
                    .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
                    .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                    .toArray(Field[]::new);
            Field.setAccessible(fields, true);
            return fields;
        }
    };

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> open = new ArrayDeque<>();

    private HeldArrays() {}

    static long bytesOf(Machine machine) {
        try {
            return new HeldArrays().weigh(machine.replica());
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
    }

    private long weigh(Object root) throws IllegalAccessException {
        long bytes = 0;
        for (meet(root); !open.isEmpty(); ) {
            Object next = open.remove();
            switch (next) {
                case byte[] array -> bytes += array.length;
                case Object[] array -> Arrays.stream(array).forEach(this::meet);
                case Collection<?> items -> items.forEach(this::meet);
                case Map<?, ?> map ->
                    map.forEach((key, value) -> {
                        meet(key);
                        meet(value);
                    });
                default -> {
                    for (Field field : REFERENCES.get(next.getClass())) {
                        meet(field.get(next));
                    }
                }
            }
        }
        return bytes;
    }

    private void meet(Object object) {
        if (object != null && !(object instanceof DiskFile) && seen.add(object)) {
            open.add(object);
        }
    }

    private static boolean isOfTheCore(Class<?> type) {
        return type != null && type.getName().startsWith("dev.stillframe.core.");
    }
}
