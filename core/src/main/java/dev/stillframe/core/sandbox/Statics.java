package dev.stillframe.core.sandbox;

import dev.stillframe.api.Index;
import dev.stillframe.api.Table;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs static initializers, and then makes sure that nothing they made can carry state from one run to the next. */
final class Statics {
    private static final List<Class<?>> IMMUTABLE = List.of(
            Currency.class,
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigInteger.class,
            BigDecimal.class,
            MathContext.class,
            UUID.class,
            Locale.class,
            Charset.class,
            Pattern.class,
            Base64.Encoder.class,
            Base64.Decoder.class,
            HexFormat.class,
            Class.class,
            Enum.class,
            OptionalInt.class,
            OptionalLong.class,
            OptionalDouble.class,
            Entry.class,
            Table.class);

    /** A view is as good as a copy here: a static field that held what lies behind it would be refused itself. */
    private static final List<String> READ_ONLY_CONTAINERS = List.of(
            "java.util.ImmutableCollections$",
            "java.util.Collections$Unmodifiable",
            "java.util.Collections$Empty",
            "java.util.Collections$Singleton",
            "java.util.Collections$CopiesList",
            "java.util.KeyValueHolder");

    private final Sandbox sandbox;
    private final Problems problems;
    private final IdentityHashMap<Object, List<Object>> compositions = new IdentityHashMap<>();

    Statics(Sandbox sandbox, Problems problems) {
        this.sandbox = sandbox;
        this.problems = problems;
    }

    /** Returns the {@link Meter#compositions}. */
    Map<Object, List<Object>> initialize(List<Class<?>> classes, Balance balance) {
        Meter meter = Meter.current();
        meter.compositions = compositions;
        meter.narrowText = balance.narrowText;
        try {
            runAndCheck(classes, balance);
            return compositions;
        } finally {
            meter.compositions = null;
            meter.narrowText = null;
        }
    }

    private void runAndCheck(List<Class<?>> classes, Balance balance) {
        for (Class<?> type : classes) {
            try {
                if (sandbox.metered(balance, () -> initialize(type)) == Meter.HALTED) {
                    String resource = String.valueOf(balance.exceeded).toLowerCase(Locale.ROOT);
                    problems.add(type.getName(), "its static initializer ran out of " + resource);
                    return;
                }
            } catch (ExceptionInInitializerError e) {
                Throwable cause = e.getCause() == null ? e : e.getCause();
                problems.add(type.getName(), "its static initializer threw " + Faults.describe(cause));
                return;
            } catch (Error e) {
                problems.add(type.getName(), "cannot be loaded: " + e);
                return;
            }
        }

        classes.forEach(this::checkFields);
    }

    private static Class<?> initialize(Class<?> type) {
        try {
            Class.forName(type.getName(), true, type.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw new LinkageError(type.getName(), e);
        }
        // The JDK calls an enum's values() once and keeps the answer. That call must not fall to some later run.
        var unused = type.getEnumConstants();
        return type;
    }

    private void checkFields(Class<?> type) {
        for (Field field : type.getDeclaredFields()) {
            // The compiler's own arrays, for enums and switches, are out of the source code's reach.
            if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
                Class<?> mutable = findMutable(read(field, null));
                if (mutable != null) {
                    problems.add(
                            type.getName() + "." + field.getName(),
                            "holds " + Sandbox.asDeclared(mutable).getTypeName()
                                    + ", which can change; use List.of, Set.of, Map.of or"
                                    + " records for constants, and a Table for state");
                }
            }
        }
    }

    private @Nullable Class<?> findMutable(@Nullable Object root) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var next = new ArrayDeque<Object>();
        Optional.ofNullable(root).ifPresent(next::add);
        while (!next.isEmpty()) {
            Object value = next.removeFirst();
            Collection<?> parts = parts(value);
            if (parts == null) {
                return value.getClass();
            }
            parts.stream().filter(part -> part != null && seen.add(part)).forEach(next::add);
        }
        return null;
    }

    /** What an object holds, or null if the object itself can change. */
    private @Nullable Collection<?> parts(Object value) {
        Class<?> type = value.getClass();
        if (type.isArray() || value instanceof Throwable) {
            return null;
        }
        boolean ours = Sandbox.isServiceCode(type);
        if ((ours && !(value instanceof Entry))
                || (value instanceof Record && !type.getModule().isNamed())) {
            return fields(value);
        }
        if (compositions.containsKey(value)) {
            return compositions.get(value);
        }
        if (value instanceof Index<?, ?, ?> index) {
            return Collections.singleton(index.function());
        }
        if (value instanceof Optional<?> optional) {
            return optional.stream().toList();
        }
        if (READ_ONLY_CONTAINERS.stream().anyMatch(type.getName()::startsWith)) {
            return switch (value) {
                case Collection<?> items -> items;
                case Map<?, ?> map -> map.entrySet();
                case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
                default -> null;
            };
        }
        boolean immutable = IMMUTABLE.stream().anyMatch(known -> known.isInstance(value))
                || type.getPackageName().startsWith("java.time")
                || value instanceof Comparator
                || (type.isHidden() && type.getPackageName().equals("java.util.function"));
        return immutable ? List.of() : null;
    }

    private static @Nullable List<@Nullable Object> fields(Object value) {
        List<@Nullable Object> held = new ArrayList<>();
        for (Class<?> type = value.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) {
                    continue;
                }
                if (!Modifier.isFinal(field.getModifiers())) {
                    return null;
                }
                held.add(read(field, value));
            }
        }
        return held;
    }

    static @Nullable Object read(Field field, @Nullable Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }
}
