package dev.stillframe.core.sandbox.guest;

import dev.stillframe.api.IndexPage;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Row;
import dev.stillframe.core.codec.ClassNames;
import dev.stillframe.core.codec.Version4;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.Sandbox;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Hashes, text and {@code ==} that depend on what an object holds, and never on its identity. */
public final class Values {
    private static final int GOLDEN_RATIO = 0x9E3779B9;
    private static final ClassValue<Boolean> HAS_HASH = overrides("hashCode");
    private static final ClassValue<Boolean> HAS_TEXT = overrides("toString");

    /** A collector prints its lambdas, and a parsed date a hash map of enums. */
    private static final Set<String> PRINT_IDENTITIES = Set.of("java.util.stream", "java.time.format");

    private static final ClassValue<Boolean> READ_ONLY = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type.getName().startsWith("dev.stillframe.core.codec.Frozen")
                    || type.getName()
                            .matches("java.util.(ImmutableCollections.|Collections.(Unmodifiable|Empty|Singleton)).*");
        }
    };

    private Values() {}

    /** Whether two equal values are one object depends on JVM flags and on the platform's caches. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean same(@Nullable Object first, @Nullable Object second) {
        if (first instanceof Record
                || first instanceof Optional
                || isPlain(first)
                || (isReadOnlyEntry(first) && !Version4.rulesApply())
                || (isReadOnly(first) && isReadOnly(second))) {
            Costs.compare(first);
            return Objects.equals(first, second);
        }
        return first == second;
    }

    public static int hashCode(Object receiver) {
        return hashOf(Objects.requireNonNull(receiver));
    }

    public static int hashOf(@Nullable Object value) {
        Costs.compare(value);
        return hash(value);
    }

    public static int hashAll(@Nullable Object @Nullable [] values) {
        return values == null ? 0 : hashOf(Arrays.asList(values));
    }

    /** Mixes better than the JDK's, so that keys such as the cells of a grid do not collide for free. */
    public static int hashRecord(Object record) {
        int hash = 0;
        for (Object component : ((Composite) record).sandboxComponents()) {
            hash = Integer.rotateLeft((hash + hash(component)) * GOLDEN_RATIO, 15);
        }
        return hash;
    }

    /**
     * The hash by which a table keeps a key.
     *
     * @param identities hashes a part that has nothing but its identity, for which {@link #hash} would make all keys collide
     */
    static int hashOfKey(Object key, ToIntFunction<Object> identities) {
        return key instanceof Composite ? key.hashCode() : hash(key, identities);
    }

    static boolean hashesByIdentity(Object key) {
        return !(key instanceof Composite) && !HAS_HASH.get(key.getClass());
    }

    public static String toString(Object receiver) {
        return text(Objects.requireNonNull(receiver));
    }

    public static String text(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case String text -> text;
            case Collection<?> items -> list("[", items, "]");
            case Map<?, ?> map -> list("{", map.entrySet(), "}");
            case Map.Entry<?, ?> entry -> list("", "=", Arrays.asList(entry.getKey(), entry.getValue()), "");
            case Optional<?> optional
            when optional.isPresent() -> list("Optional[", optional.stream().toList(), "]");
            case Row<?, ?> _ -> textRecord(value, "key;value");
            case IndexPage<?, ?> _ when !Version4.rulesApply() -> textRecord(value, "rows;next");
            case Outcome.Done<?> _ -> textRecord(value, "value");
            case Class<?> type -> getName(type);
            case IntSummaryStatistics of ->
                summary(of, "%d", of.getCount(), of.getSum(), of.getMin(), of.getAverage(), of.getMax());
            case LongSummaryStatistics of ->
                summary(of, "%d", of.getCount(), of.getSum(), of.getMin(), of.getAverage(), of.getMax());
            case DoubleSummaryStatistics of ->
                summary(of, "%f", of.getCount(), of.getSum(), of.getMin(), of.getAverage(), of.getMax());
            default -> ownText(value);
        };
    }

    public static @Nullable String textOr(@Nullable Object value, @Nullable String otherwise) {
        return value == null ? otherwise : text(value);
    }

    public static String textAll(@Nullable Object @Nullable [] values) {
        return text(values == null ? null : Arrays.asList(values));
    }

    public static String textDeep(@Nullable Object @Nullable [] values) {
        return deep(values);
    }

    private static String deep(@Nullable Object value) {
        if (value == null || !value.getClass().isArray()) {
            return text(value);
        }
        int frames = Meter.current().enter(Array.getLength(value), 0, 1);
        var text = new StringJoiner(", ", "[", "]");
        for (int i = 0; i < Array.getLength(value); i++) {
            Strings.add(text, deep(Array.get(value, i)));
        }
        Meter.current().frames = frames;
        return text.toString();
    }

    public static String textRecord(Object record, String names) {
        int frames = Meter.current().enter(names.length(), 2 * names.length(), 1);
        var text = new StringJoiner(", ", getSimpleName(record.getClass()) + "[", "]");
        Iterator<String> name = Arrays.asList(names.split(";", -1)).iterator();
        for (Object component : Objects.requireNonNull(parts(record))) {
            text.add(name.next() + "=" + Strings.piece(component));
        }
        Meter.current().frames = frames;
        return text.toString();
    }

    public static String getName(Class<?> type) {
        return ClassNames.of(type, shown -> Sandbox.asDeclared(shown).getName());
    }

    public static String getSimpleName(Class<?> type) {
        return ClassNames.of(type, shown -> Sandbox.asDeclared(shown).getSimpleName());
    }

    /** What a value holds, or null if it is no container. */
    static @Nullable Iterable<?> parts(Object value) {
        return switch (value) {
            case Composite record -> Arrays.asList(record.sandboxComponents());
            case Collection<?> items -> items;
            case Map<?, ?> map -> map.entrySet();
            case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
            case Optional<?> optional -> Collections.singleton(optional.orElse(null));
            case Row<?, ?> row -> Arrays.asList(row.key(), row.value());
            case IndexPage<?, ?> page when !Version4.rulesApply() -> Arrays.asList(page.rows(), page.next());
            case Outcome.Done<?> done -> Collections.singleton(done.value());
            case Object[] array -> Arrays.asList(array);
            default -> null;
        };
    }

    /** Follows the JDK's contracts for collections. An object that has only its identity hashes to 0. */
    private static int hash(@Nullable Object value) {
        return hash(value, null);
    }

    private static int hash(@Nullable Object value, @Nullable ToIntFunction<Object> identities) {
        if (value == null) {
            return 0;
        } else if (value instanceof Enum<?> constant) {
            return constant.name().hashCode();
        } else if (isPlain(value) || (isOurs(value) && HAS_HASH.get(value.getClass()))) {
            return value.hashCode();
        } else if (value instanceof Map.Entry<?, ?> entry) {
            return hash(entry.getKey(), identities) ^ hash(entry.getValue(), identities);
        }
        if (!HAS_HASH.get(value.getClass())) {
            return identities == null ? 0 : identities.applyAsInt(value);
        }
        Iterable<?> parts = parts(value);
        if (parts == null) {
            return identities == null ? 0 : value.hashCode();
        }
        boolean unordered = value instanceof Set || value instanceof Map || value instanceof Optional;
        int hash = unordered ? 0 : 1;
        for (Object part : parts) {
            hash = (unordered ? hash : 31 * hash) + hash(part, identities);
        }
        return hash;
    }

    /** The JDK's own text, which would follow the default locale. */
    private static String summary(Object statistics, String number, Object... figures) {
        String format = "{count=%d, sum=#, min=#, average=%f, max=#}".replace("#", number);
        return statistics.getClass().getSimpleName() + Formats.format(format, figures);
    }

    private static String ownText(Object value) {
        Class<?> type = value.getClass();
        if (!HAS_TEXT.get(type) || PRINT_IDENTITIES.contains(type.getPackageName())) {
            return getSimpleName(type);
        }
        if (value instanceof BigDecimal || value instanceof BigInteger) {
            Costs.multiply(value);
        }
        String text = String.valueOf(value.toString());
        Costs.copy(text);
        return text;
    }

    private static String list(String open, Collection<?> items, String close) {
        return list(open, ", ", items, close);
    }

    private static String list(String open, String separator, Collection<?> items, String close) {
        int frames = Meter.current().enter(items.size(), 0, 1);
        var text = new StringJoiner(separator, open, close);
        for (Object item : items) {
            Strings.add(text, text(item));
        }
        Meter.current().frames = frames;
        return text.toString();
    }

    private static boolean isPlain(@Nullable Object value) {
        return value != null
                && !(value instanceof Enum)
                && !(value instanceof Throwable)
                && (value instanceof String
                        || value instanceof Number
                        || value instanceof Boolean
                        || value instanceof Character
                        || value instanceof UUID
                        || value.getClass().getPackageName().equals("java.time")
                        || value instanceof ZoneRules
                        || value instanceof ZoneOffsetTransition);
    }

    /** The platform shares or copies such a collection as it likes. One that can change is never shared. */
    static boolean isReadOnly(@Nullable Object value) {
        return (value instanceof Collection || value instanceof Map) && READ_ONLY.get(value.getClass());
    }

    private static boolean isReadOnlyEntry(@Nullable Object value) {
        return value instanceof AbstractMap.SimpleImmutableEntry
                || (value instanceof Map.Entry && READ_ONLY.get(value.getClass()));
    }

    private static boolean isOurs(Object value) {
        return Sandbox.isServiceCode(value.getClass());
    }

    private static ClassValue<Boolean> overrides(String method) {
        return new ClassValue<>() {
            @Override
            protected Boolean computeValue(Class<?> type) {
                try {
                    return type.getMethod(method).getDeclaringClass() != Object.class;
                } catch (NoSuchMethodException e) {
                    throw new LinkageError(method, e);
                }
            }
        };
    }
}
