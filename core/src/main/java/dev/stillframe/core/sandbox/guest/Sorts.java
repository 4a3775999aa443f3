package dev.stillframe.core.sandbox.guest;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts lists as the JDK does. A list of whole numbers is sorted unboxed, where the JIT has code without jumps to mispredict. */
public final class Sorts {
    private static final int FEWEST_ITEMS = 16;

    /** Bounds the scratch arrays, which no budget counts. */
    private static final int MOST_ITEMS = 1 << 14;

    private Sorts() {}

    public static <T> void sort(List<T> list) {
        sort(list, null);
    }

    public static <T> void sort(List<T> list, @Nullable Comparator<? super T> order) {
        if (!(order == null && list instanceof MeteredList && sortsNumbers(list))) {
            list.sort(order);
        }
    }

    /** Returns false, and does nothing, unless all are Integers or all are Longs that are as small. */
    @SuppressWarnings("unchecked")
    private static <T> boolean sortsNumbers(List<T> list) {
        if (list.size() < FEWEST_ITEMS || list.size() > MOST_ITEMS || !(list.getFirst() instanceof Number first)) {
            return false;
        }
        Object[] items = list.toArray();
        long[] ranked = new long[items.length];
        for (int i = 0; i < items.length; i++) {
            long number =
                    items[i] instanceof Integer small ? small : items[i] instanceof Long large ? large : Long.MAX_VALUE;
            if (number != (int) number || items[i].getClass() != first.getClass()) {
                return false;
            }
            ranked[i] = number << Integer.SIZE | i;
        }
        Arrays.sort(ranked);
        // Like a sort, this ends any iteration that is under way.
        int[] next = {0};
        list.replaceAll(_ -> (T) items[(int) ranked[next[0]++]]);
        return true;
    }
}
