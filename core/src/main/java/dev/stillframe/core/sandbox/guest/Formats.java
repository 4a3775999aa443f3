package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.time.temporal.TemporalQuery;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formatting with no default locale, time zone or line separator, whose widths are paid for before they are filled. */
public final class Formats {
    private static final int SPECIFIER_STEPS = 50;

    /** The most that a double needs without an exponent. */
    private static final int NUMBER_CHARS = 330;

    private static final Pattern UPPER_CASE = Pattern.compile("%[^a-zA-Z%]*S");

    private static final Pattern HASH = Pattern.compile("%[^a-zA-Z%]*[hH]");

    /** An argument of a format that may ask for its hash as well as its text. */
    @SuppressWarnings("EqualsHashCode")
    private record Hashed(Object value, String text) {
        @Override
        public int hashCode() {
            return Values.hashOf(value);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private Formats() {}

    public static String formatted(String format, @Nullable Object @Nullable [] arguments) {
        return format(format, arguments);
    }

    public static String format(String format, @Nullable Object @Nullable [] arguments) {
        return format(Locale.ROOT, format, arguments);
    }

    public static String format(@Nullable Locale locale, String format, @Nullable Object @Nullable [] arguments) {
        @Nullable
        Object[] steady =
                arguments == null ? new Object[1] : Arrays.copyOf(arguments, arguments.length, Object[].class);
        long longest = 0;
        boolean upperCase =
                format.indexOf('S') >= 0 && UPPER_CASE.matcher(format).find();
        boolean hashes = !Meter.current().olderRules
                && (format.indexOf('h') >= 0 || format.indexOf('H') >= 0)
                && HASH.matcher(format).find();
        for (int i = 0; i < steady.length; i++) {
            Object argument = steady[i];
            if (argument instanceof Number || argument instanceof Character || argument instanceof Boolean) {
                Costs.multiply(argument);
                longest = Math.max(longest, NUMBER_CHARS + Costs.digitsOf(argument));
            } else if (argument != null) {
                String text = Strings.piece(argument);
                steady[i] = hashes ? new Hashed(argument, text) : text;
                if (upperCase) {
                    Cases.payForUpperCaseAtOnce(text);
                }
                longest = Math.max(longest, text.length());
            }
        }
        String portable = prepare(format, longest);
        return Strings.piece(String.format(Objects.requireNonNullElse(locale, Locale.ROOT), portable, steady));
    }

    public static DateTimeFormatter ofPattern(String pattern) {
        return ofPattern(pattern, Locale.ROOT);
    }

    public static DateTimeFormatter ofPattern(String pattern, Locale locale) {
        Meter.charge((long) SPECIFIER_STEPS * pattern.length(), (long) SPECIFIER_STEPS * pattern.length());
        if (asksForNameOfZone(pattern) && Zones.areInUse()) {
            throw new IllegalArgumentException("the names that z and v print differ between JDKs; use VV or XXX");
        }
        return DateTimeFormatter.ofPattern(pattern, locale);
    }

    private static boolean asksForNameOfZone(String pattern) {
        boolean quoted = false;
        for (int i = 0; i < pattern.length(); i++) {
            char letter = pattern.charAt(i);
            quoted ^= letter == '\'';
            if (!quoted && (letter == 'z' || letter == 'v')) {
                return true;
            }
        }
        return false;
    }

    /** A zone that the text names has the JDK's rules, unlike the formatter's own. */
    @SuppressWarnings("ReferenceEquality")
    public static TemporalAccessor parse(DateTimeFormatter formatter, CharSequence text) {
        Meter.charge(SPECIFIER_STEPS * (1L + text.length()), SPECIFIER_STEPS * (1L + text.length()));
        TemporalAccessor parsed = formatter.parse(TimeParsers.steady(text, formatter));
        ZoneId zone = parsed.query(TemporalQueries.zoneId());
        if (zone != null && !(zone instanceof ZoneOffset) && zone != formatter.getZone()) {
            throw new DateTimeParseException("a time zone's name is not allowed; use an offset", text, 0);
        }
        return parsed;
    }

    public static <T> T parse(DateTimeFormatter formatter, CharSequence text, TemporalQuery<T> query) {
        parse(formatter, text);
        return formatter.parse(TimeParsers.steady(text, formatter), query);
    }

    /** Pays for each specifier, and spells out {@code %n}. */
    private static String prepare(String format, long longestArgument) {
        Costs.chars(format.length());
        var portable = new StringBuilder();
        int copied = 0;
        for (int start = format.indexOf('%'); start >= 0; start = format.indexOf('%', copied)) {
            int end = start + 1;
            while (end < format.length() && format.charAt(end) != '%' && !Character.isLetter(format.charAt(end))) {
                end++;
            }
            String specifier = format.substring(start, Math.min(end + 1, format.length()));
            pay(specifier, longestArgument);
            portable.append(format, copied, start).append(specifier.equals("%n") ? "\n" : specifier);
            copied = start + specifier.length();
        }
        return portable.append(format, copied, format.length()).toString();
    }

    private static void pay(String specifier, long longestArgument) {
        if (specifier.endsWith("t") || specifier.endsWith("T")) {
            throw new IllegalArgumentException("%t can use the machine's time zone; use a DateTimeFormatter");
        }
        Meter.charge(SPECIFIER_STEPS, 0);
        long number = 0;
        for (int i = 0; i < specifier.length(); i++) {
            char next = specifier.charAt(i);
            if (next >= '0' && next <= '9') {
                number = Math.min(10 * number + (next - '0'), Integer.MAX_VALUE);
            } else {
                boolean reusesArgument = next == '$' || next == '<';
                Costs.chars(reusesArgument ? longestArgument : number);
                number = 0;
            }
        }
    }
}
