package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.codec.Version4;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's comparisons that skip the comparator for one and the same object. Whether two equal values are one object is up to the
 * platform, so these skip it only for two nulls.
 */
public final class Orders {
    private static final Comparator<Comparable<Object>> NATURAL = Comparator.nullsFirst(Comparable::compareTo);

    private Orders() {}

    @SuppressWarnings("NullAway") // As in the JDK, the comparator decides about a lone null.
    public static <T> int compare(@Nullable T a, @Nullable T b, Comparator<T> order) {
        return Version4.rulesApply() || a == null ? Objects.compare(a, b, order) : order.compare(a, b);
    }

    public static int compare(Comparable<Object> @Nullable [] a, Comparable<Object> @Nullable [] b) {
        return compare(a, b, NATURAL);
    }

    public static int compare(Comparable<Object>[] a, int aFrom, int aTo, Comparable<Object>[] b, int bFrom, int bTo) {
        return compare(a, aFrom, aTo, b, bFrom, bTo, NATURAL);
    }

    public static <T> int compare(T @Nullable [] a, T @Nullable [] b, Comparator<T> order) {
        return a == null || b == null ? Arrays.compare(a, b, order) : compare(a, 0, a.length, b, 0, b.length, order);
    }

    public static <T> int compare(T[] a, int aFrom, int aTo, T[] b, int bFrom, int bTo, Comparator<T> order) {
        int[] verdict = {0};
        Objects.requireNonNull(order);
        mismatch(a, aFrom, aTo, b, bFrom, bTo, (x, y) -> {
            verdict[0] = order.compare(x, y);
            return verdict[0];
        });
        return verdict[0] != 0 ? verdict[0] : (aTo - aFrom) - (bTo - bFrom);
    }

    public static <T> int mismatch(T[] a, T[] b, Comparator<T> order) {
        return mismatch(a, 0, a.length, b, 0, b.length, order);
    }

    public static <T> int mismatch(T[] a, int aFrom, int aTo, T[] b, int bFrom, int bTo, Comparator<T> order) {
        Objects.requireNonNull(order);
        Costs.compare(a);
        Costs.compare(b);
        // This checks the arguments, and runs no service code.
        int _ = Arrays.mismatch(a, aFrom, aTo, b, bFrom, bTo, (_, _) -> 1);
        int length = Math.min(aTo - aFrom, bTo - bFrom);
        for (int i = 0; i < length; i++) {
            if (compare(a[aFrom + i], b[bFrom + i], order) != 0) {
                return i;
            }
        }
        return aTo - aFrom == bTo - bFrom ? -1 : length;
    }
}
