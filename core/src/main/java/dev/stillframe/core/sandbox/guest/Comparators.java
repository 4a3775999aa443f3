package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.sandbox.Meter;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.function.Function;

/** Natural order that pays for long keys, which the JDK would compare without any service code. */
public final class Comparators {
    private static final int FREE_CHARS = 256;

    private static final Comparator<Comparable<Object>> NATURAL = (first, second) -> {
        payFor(first);
        return first.compareTo(second);
    };

    private Comparators() {}

    public static Comparator<?> naturalOrder() {
        return Version1.isReplaying() ? Comparator.<String>naturalOrder() : NATURAL;
    }

    public static Comparator<?> reverseOrder() {
        return Version1.isReplaying() ? Comparator.<String>reverseOrder() : NATURAL.reversed();
    }

    public static <T> Comparator<T> comparing(Function<T, Comparable<Object>> key) {
        return composed(Comparator.comparing(key, NATURAL), key);
    }

    public static <T> Comparator<T> thenComparing(Comparator<T> first, Function<T, Comparable<Object>> key) {
        return composed(composed(first.thenComparing(key, NATURAL), first), key);
    }

    private static <T> T composed(T whole, Object part) {
        Costs.compose(part);
        Meter.composed(whole, part);
        return whole;
    }

    private static void payFor(Object key) {
        if (key instanceof String text ? text.length() > FREE_CHARS : key instanceof BigDecimal) {
            Costs.compare(key);
        }
    }
}
