package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.lang.reflect.Array;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pays for JDK work on a part of a text or an array, or on the bits of a number. A call that succeeds never costs more than it does by {@link Costs}.
 * Operands that are wrong are left for the JDK to refuse.
 */
public final class Parts {
    private Parts() {}

    public static boolean arePriced() {
        return !Meter.current().olderRules;
    }

    public static void resize(@Nullable StringBuilder text, int length) {
        if (text != null) {
            Costs.chars((long) length - text.length());
        }
    }

    public static void cut(@Nullable StringBuilder text, int at) {
        cut(text, at, at);
    }

    /** What lies behind the end moves. */
    public static void cut(@Nullable StringBuilder text, int start, int end) {
        if (text != null) {
            Meter.charge((text.length() - Math.max(0, Math.max(start, end))) / Costs.CHARS_PER_STEP, 0);
        }
    }

    public static void search(@Nullable String text, int sought, int from) {
        if (text != null) {
            look(clamp(from, text), text.length(), 1, () -> text.indexOf(sought, from));
        }
    }

    public static void search(@Nullable String text, @Nullable String sought, int from) {
        if (text != null && sought != null) {
            look(clamp(from, text), text.length(), Costs.weigh(sought), () -> text.indexOf(sought, from));
        }
    }

    public static void search(@Nullable StringBuilder text, @Nullable String sought, int from) {
        if (text != null && sought != null) {
            look(clamp(from, text), text.length(), Costs.weigh(sought), () -> text.indexOf(sought, from));
        }
    }

    public static void searchBack(@Nullable String text, int sought, int from) {
        if (text != null) {
            look(clamp(from, text), 0, 1, () -> text.lastIndexOf(sought, from));
        }
    }

    public static void searchBack(@Nullable String text, @Nullable String sought, int from) {
        if (text != null && sought != null) {
            look(clamp(from, text), 0, Math.max(1, sought.length()), () -> text.lastIndexOf(sought, from));
        }
    }

    /** The copy may reach past the array's end. */
    public static void copy(@Nullable Object array, int from, int to) {
        if (array != null) {
            Costs.elements(Math.clamp((long) to - from, 0, Integer.MAX_VALUE));
        }
    }

    public static void feed(@Nullable Object array, int from, int to) {
        if (array != null) {
            int count = countIn(array, from, to);
            Meter.charge(count, 0);
            Costs.elements(count);
        }
    }

    public static void fill(@Nullable Object array, int from, int to) {
        if (array != null) {
            Meter.charge(countIn(array, from, to), 0);
        }
    }

    public static void sort(@Nullable Object array, int from, int to) {
        if (array == null || from < 0 || from > to || to > Array.getLength(array)) {
            return;
        }
        if (array instanceof Object[] items) {
            Costs.sort(Arrays.asList(items).subList(from, to));
        } else {
            long weight = 1L + (to - from) / Costs.CHARS_PER_STEP;
            Meter.charge(weight, 0);
            Costs.sort(weight, (long) to - from);
        }
    }

    public static void copyText(@Nullable CharSequence text, int from, int to) {
        if (text != null) {
            Costs.chars(Math.clamp((long) to - from, 0, text.length()));
        }
    }

    /** Of so many characters, code points or bytes of an array. */
    public static void makeText(@Nullable Object array, int count) {
        switch (array) {
            case null -> {}
            case byte[] _ -> Meter.array(countIn(array, 0, count), 1);
            case char[] _ -> Costs.chars(countIn(array, 0, count));
            default -> Costs.chars(2L * countIn(array, 0, count));
        }
    }

    public static void scan(@Nullable String text, int length) {
        scan(text, 0, length);
    }

    public static void scan(@Nullable String text, int from, int to) {
        if (text != null) {
            Meter.charge(Math.clamp((long) to - from, 0, text.length()) / Costs.CHARS_PER_STEP, 0);
        }
    }

    /** For a call whose work does not grow with its operands. */
    public static void nothing() {}

    public static void changeBit(@Nullable BigInteger number, int bit) {
        bits(Math.max(bitsOf(number), bit));
    }

    public static void shiftLeft(@Nullable BigInteger number, int distance) {
        bits(bitsOf(number) + Math.max(0, distance));
    }

    public static void shiftRight(@Nullable BigInteger number, int distance) {
        bits(bitsOf(number) - Math.min(0, distance));
    }

    public static void bitwise(@Nullable BigInteger first, @Nullable BigInteger second) {
        bits(Math.max(bitsOf(first), bitsOf(second)));
    }

    private static long bitsOf(@Nullable BigInteger number) {
        return number == null ? 0 : number.bitLength();
    }

    /** The JDK may make the result's words twice. */
    private static void bits(long count) {
        long words = count / Integer.SIZE;
        Meter.charge(words, 2 * Integer.BYTES * words);
    }

    private static int countIn(Object array, int from, int to) {
        return Math.clamp((long) to - from, 0, Array.getLength(array));
    }

    /** Searches to learn how far the call will look, unless the run could not pay for a search that finds nothing. */
    private static void look(int from, int end, long weight, IntSupplier search) {
        long most = Math.abs(end - from) * weight / Costs.CHARS_PER_STEP;
        int found = Meter.current().couldPay(most) ? search.getAsInt() : -1;
        Meter.charge(
                found < 0 ? most : Math.min(most, (Math.abs(found - from) + 1L) * weight / Costs.CHARS_PER_STEP), 0);
    }

    private static int clamp(int index, CharSequence text) {
        return Math.clamp(index, 0, text.length());
    }
}
