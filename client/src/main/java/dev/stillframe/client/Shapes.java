package dev.stillframe.client;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node sees of an application's own types. */
final class Shapes {
    /** The field in which a record of a sealed interface names itself. */
    static final String DISCRIMINATOR = "type";

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> record) {
            return Arrays.stream(record.getRecordComponents())
                    .map(component -> field(record, component.getName()))
                    .toList();
        }
    };

    /** The client does not depend on the services' API, so it knows the mark by its name. */
    private static final String ADDED_MARK = "dev.stillframe.api.Added";

    private static final ClassValue<Set<String>> ADDED = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
            return Arrays.stream(record.getRecordComponents())
                    .filter(component -> Arrays.stream(component.getAnnotations())
                            .anyMatch(mark -> mark.annotationType().getName().equals(ADDED_MARK)))
                    .map(RecordComponent::getName)
                    .collect(Collectors.toUnmodifiableSet());
        }
    };

    private Shapes() {}

    /** The names of the fields that a version of the application may lack. */
    static Set<String> addedTo(Class<?> record) {
        return ADDED.get(record);
    }

    /** Whether a node gives a field this very value if it is left out. */
    static boolean isDefault(Field field, @Nullable Object value) {
        Class<?> type = field.getType();
        return switch (value) {
            case null -> type != Optional.class && type != Map.class && !Collection.class.isAssignableFrom(type);
            case Optional<?> optional -> optional.isEmpty();
            case Collection<?> collection -> collection.isEmpty();
            case Map<?, ?> map -> map.isEmpty();
            default -> type.isPrimitive() && value.equals(Array.get(Array.newInstance(type, 1), 0));
        };
    }

    static boolean isOwn(Class<?> type) {
        return type.isRecord() || isEnum(type) || isFamily(type);
    }

    /** Also true of a constant's own class. */
    static boolean isEnum(Class<?> type) {
        return Enum.class.isAssignableFrom(type);
    }

    static boolean isFamily(Class<?> type) {
        return type.isInterface() && type.isSealed();
    }

    static boolean isVariant(Class<?> type) {
        return type.isRecord()
                && Arrays.stream(type.getInterfaces()).anyMatch(Shapes::isFamily)
                && fieldsOf(type).stream().noneMatch(field -> field.getName().equals(DISCRIMINATOR));
    }

    static Stream<Class<?>> membersOf(Class<?> family) {
        return Arrays.stream(family.getPermittedSubclasses())
                .flatMap(member -> isFamily(member) ? membersOf(member) : Stream.of(member));
    }

    /** In the order of the record's components. */
    static List<Field> fieldsOf(Class<?> record) {
        return FIELDS.get(record);
    }

    static @Nullable Object valueOf(Field field, Object record) {
        try {
            return field.get(record);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("the field was made accessible", e);
        }
    }

    private static Field field(Class<?> record, String name) {
        try {
            Field field = record.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException("every component has its field", e);
        }
    }
}
