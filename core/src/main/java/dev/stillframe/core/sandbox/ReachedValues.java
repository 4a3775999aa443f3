package dev.stillframe.core.sandbox;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Currency;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** The constants that {@link ReachedCode} meets. {@link Statics} has made sure that none can change. A kind that is not known here is a doubt. */
final class ReachedValues {
    /** Their text says all of them. */
    private static final List<Class<?>> PRINTED = List.of(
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
            Currency.class,
            Locale.class,
            Charset.class,
            HexFormat.class);

    private final Fingerprints jar;
    private final ReachedCode code;
    private final IdentityHashMap<Object, Integer> met = new IdentityHashMap<>();

    ReachedValues(Fingerprints jar, ReachedCode code) {
        this.jar = jar;
        this.code = code;
    }

    /** A NaN's text hides its bits. */
    static Object exactly(Object value) {
        return switch (value) {
            case Double number -> Double.doubleToRawLongBits(number);
            case Float number -> Float.floatToRawIntBits(number);
            default -> value;
        };
    }

    void addStatic(String owner, String name) {
        Arrays.stream(load(owner).getDeclaredFields())
                .filter(field -> field.getName().equals(name) && Modifier.isStatic(field.getModifiers()))
                .forEach(field -> add(Statics.read(field, null)));
    }

    void addConstantsOf(String enumeration) {
        add(load(enumeration).getEnumConstants());
    }

    void add(@Nullable Object value) {
        if (value == null) {
            code.write();
        } else if (value instanceof ZoneId || value instanceof ZonedDateTime) {
            code.write(value.getClass().getName(), value, jar.zones);
        } else if (PRINTED.stream().anyMatch(type -> type.isInstance(value))
                || value.getClass().getPackageName().equals("java.time")) {
            code.write(value.getClass().getName(), exactly(value));
        } else {
            if (met.putIfAbsent(value, met.size()) == null) {
                code.later(() -> open(value));
            }
            code.write(met.get(value));
        }
    }

    @SuppressWarnings("ReferenceEquality") // The JDK has one such lambda.
    private void open(Object value) {
        Class<?> type = value.getClass();
        if (type.isHidden()) {
            InvokeDynamicInsnNode site = jar.siteOf(type);
            if (site != null) {
                code.dynamic(site);
                addFields(value);
            } else if (value == Function.identity()) {
                code.write("identity");
            } else {
                code.doubt();
            }
            return;
        }
        code.instantiate(Type.getInternalName(type));
        if (value instanceof Enum<?> constant) {
            code.write(constant.name(), constant.ordinal());
        }
        switch (value) {
            case Object _
            when type.isArray() ->
                addAll(IntStream.range(0, Array.getLength(value))
                        .mapToObj(place -> Array.get(value, place))
                        .toList());
            case Object _
            when Sandbox.isServiceCode(type)
                    || (value instanceof Record && !type.getModule().isNamed()) -> addFields(value);
            case Enum<?> _ -> {}
            case Class<?> named -> code.instantiate(Type.getInternalName(named));
            case Pattern pattern -> code.write(pattern.pattern(), pattern.flags());
            case Optional<?> optional -> add(optional.orElse(null));
            case List<?> items -> addAll(items);
            case Set<?> members when !jar.hasViews -> addAll(members);
            case Map<?, ?> map
            when !jar.hasViews -> {
                addAll(map.keySet());
                addAll(map.values());
            }
            default -> code.doubt();
        }
    }

    private void addAll(Collection<?> items) {
        code.write(items.size());
        items.forEach(this::add);
    }

    private void addFields(Object value) {
        for (Class<?> type = value.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .sorted(Comparator.comparing(Field::getName))
                    .forEach(field -> add(Statics.read(field, value)));
        }
    }

    private Class<?> load(String name) {
        try {
            return Class.forName(Bytecode.javaName(name), false, jar.loader);
        } catch (ClassNotFoundException e) {
            throw new LinkageError(name, e);
        }
    }
}
