package dev.stillframe.core.sandbox.guest;

import dev.stillframe.api.Caller;
import dev.stillframe.core.sandbox.Meter;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.RandomAccess;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Pays for JDK work by the sizes of its operands. A price never depends on an object's identity or capacity. */
public final class Costs {
    private static final int CHAR_BYTES = 2;
    static final int CHARS_PER_STEP = 8;
    private static final int SLOT_BYTES = 8;
    private static final int ELEMENT_BYTES = 32;
    private static final int ELEMENTS_MOVED_PER_STEP = 32;
    private static final int DIGITS_PER_WORD = 9;
    private static final int PRODUCTS_PER_STEP = 16;

    private static final int COMPOSED_BYTES = 256;

    private static final int SLOW_CALL_STEPS = 48;

    /** The classes of the views of a sorted set or map. */
    private static final ClassValue<Boolean> MAY_COUNT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type == TreeSet.class || type.getName().matches("java.util.(TreeMap..+|AbstractMap.\\d)");
        }
    };

    private Costs() {}

    public static void scan(@Nullable Object value) {
        Meter.charge(value instanceof CharSequence text ? text.length() / CHARS_PER_STEP : length(value), 0);
    }

    public static void copy(@Nullable Object value) {
        switch (value) {
            case null -> {}
            case CharSequence text -> charsOf(text, text.length());
            case Throwable cause -> copy(cause.getMessage());
            case byte[] bytes -> Meter.array(bytes.length, 1);
            case char[] chars -> chars(chars.length);
            default -> {
                long length = length(value);
                Meter.charge(length, length * (value.getClass().isArray() ? SLOT_BYTES : ELEMENT_BYTES));
            }
        }
    }

    public static void elements(int count) {
        Meter.array(count, SLOT_BYTES);
    }

    public static void compare(@Nullable Object value) {
        weigh(value);
    }

    /** Bounds a chain of composed functions, so that calling it fits the real stack, compiled or not. */
    public static void compose(@Nullable Object function) {
        Meter.charge(0, COMPOSED_BYTES);
    }

    public static void sort(@Nullable Object values) {
        sort(weigh(values, !Parts.arePriced()), length(values));
    }

    static void sort(long weight, long length) {
        Meter.charge(weight * (Long.SIZE - Long.numberOfLeadingZeros(length)) / 4, 0);
    }

    public static void index(@Nullable Object list) {
        if (!(list instanceof RandomAccess)) {
            scan(list);
        }
    }

    public static void shift(@Nullable Object list) {
        if (list instanceof RandomAccess && !(list instanceof MeteredList)) {
            move(length(list));
        }
    }

    static void move(long elements) {
        if (elements >= ELEMENTS_MOVED_PER_STEP) {
            Meter.charge(elements / ELEMENTS_MOVED_PER_STEP, 0);
        }
    }

    /** A range of a sorted set or map does not know its size, and counts. */
    public static void count(@Nullable Object collection) {
        if (collection != null && MAY_COUNT.get(collection.getClass()) && isRange(collection)) {
            scan(collection);
        }
    }

    public static void slow() {
        Meter.charge(SLOW_CALL_STEPS, 0);
    }

    public static void split(@Nullable Object text) {
        long chars = length(text instanceof Caller.Outside caller ? caller.key() : text);
        Meter.charge(chars, chars * ELEMENT_BYTES / 2);
    }

    public static void searchBack(@Nullable Object within, @Nullable Object sought) {
        Meter.charge(length(within) * Math.max(1, length(sought)) / CHARS_PER_STEP, 0);
    }

    public static void retain(@Nullable Object kept, @Nullable Object allowed) {
        search(allowed, kept);
    }

    public static void join(@Nullable Object collection, @Nullable Object added) {
        if (!(collection instanceof List)) {
            weigh(added, !(collection instanceof Queue && Parts.arePriced()));
        }
    }

    public static void search(@Nullable Object within, @Nullable Object sought) {
        long weight = weigh(sought);
        if (within instanceof CharSequence text) {
            Meter.charge(text.length() * weight / CHARS_PER_STEP, 0);
        } else if (!(within instanceof Set)) {
            Meter.charge(length(within) * weight, 0);
        }
    }

    public static void cross(@Nullable Object first, @Nullable Object second) {
        if (first instanceof Set && length(first) > length(second)) {
            scan(first);
            search(first, second);
        } else {
            search(second, first);
        }
    }

    public static void multiply(@Nullable Object operand) {
        digits(digitsOf(operand));
    }

    public static void digits(int count) {
        digits(Math.abs((long) count));
    }

    /** Squaring each operand by itself bounds their product too. */
    static void digits(long count) {
        long words = Math.min(count / DIGITS_PER_WORD, Integer.MAX_VALUE);
        Meter.charge(words + words * words / PRODUCTS_PER_STEP, words * SLOT_BYTES);
    }

    /** Written out in full, since aligning {@code 1e999999999} with 1 does just that. */
    static long digitsOf(@Nullable Object operand) {
        return switch (operand) {
            case BigDecimal number -> number.precision() + Math.abs((long) number.scale());
            case BigInteger number -> number.bitLength() / 3;
            case MathContext context -> context.getPrecision();
            case null, default -> length(operand);
        };
    }

    static void chars(long count) {
        long bounded = Math.min(count, Long.MAX_VALUE / CHAR_BYTES);
        Meter.charge(bounded / CHARS_PER_STEP, bounded * CHAR_BYTES);
    }

    /** The same, for characters that all come from one text. */
    static void charsOf(CharSequence text, long count) {
        long bounded = Math.min(count, Long.MAX_VALUE / CHAR_BYTES);
        Meter.chargeText(bounded / CHARS_PER_STEP, bounded * CHAR_BYTES, text, bounded);
    }

    /** Pays for a value as it passes through a stream. */
    static <T> T weighed(T value) {
        weigh(value);
        return value;
    }

    /**
     * Pays a step for everything that a value holds, and returns their number. It pays as it goes and counts its depth,
     * so a list that holds itself, or holds another twice at each of 60 levels, ends the same way on every replica.
     */
    static long weigh(@Nullable Object value) {
        return weigh(value, true);
    }

    /** @param deep false to leave out the containers that a record holds, which only service code can put in order */
    private static long weigh(@Nullable Object value, boolean deep) {
        long own;
        if (value instanceof String text) {
            own = 1L + text.length() / (4 * CHARS_PER_STEP);
        } else if (value == null || value instanceof Enum || value instanceof Integer || value instanceof Long) {
            own = 1;
        } else {
            Iterable<?> parts = Values.parts(value);
            if (parts != null) {
                return weighAll(parts, deep, !deep && value instanceof Composite);
            }
            own = 1 + digitsOf(value) / CHARS_PER_STEP;
        }
        Meter.charge(own, 0);
        return own;
    }

    private static long weighAll(Iterable<?> parts, boolean deep, boolean plainOnly) {
        int frames = Meter.current().enter(2, 0, 1);
        long weight = 2;
        if (parts instanceof MeteredList<?> list && areIntegers(list)) {
            Meter.charge(list.size(), 0);
            weight += list.size();
        } else {
            for (Object part : parts) {
                weight += weigh(plainOnly && part != null && Values.parts(part) != null ? null : part, deep);
            }
        }
        Meter.current().frames = frames;
        return weight;
    }

    private static boolean areIntegers(MeteredList<?> list) {
        for (int i = 0; i < list.size(); i++) {
            if (!(list.get(i) instanceof Integer)) {
                return false;
            }
        }
        return true;
    }

    private static long length(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case Collection<?> items -> items.size();
            case Map<?, ?> map -> map.size();
            case CharSequence text -> text.length();
            case StringJoiner joiner -> joiner.length();
            default -> value.getClass().isArray() ? Array.getLength(value) : 0;
        };
    }

    /** A whole tree and a range of it can be of one class, but the JDK walks them with different ones. */
    private static boolean isRange(Object view) {
        Collection<?> items = view instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) view;
        String walker = items.spliterator().getClass().getName();
        return !(walker.startsWith("java.util.TreeMap$") && walker.endsWith("Spliterator"));
    }
}
