package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.lang.reflect.Array;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pays for JDK work on a part of a text or an array. A call that succeeds never costs more than it does by {@link Costs}.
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
            int count = Math.clamp((long) to - from, 0, Array.getLength(array));
            Meter.charge(count, 0);
            Costs.elements(count);
        }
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
