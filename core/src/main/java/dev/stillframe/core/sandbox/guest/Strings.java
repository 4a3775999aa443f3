package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** String operations that would use a default of the machine, or whose result can be far longer than their operands. */
public final class Strings {
    private Strings() {}

    /** One operand of {@code +}. */
    public static String piece(@Nullable Object value) {
        String text = value instanceof String plain ? plain : Values.text(value);
        Costs.charsOf(text, text.length());
        return text;
    }

    public static String repeat(String text, int count) {
        Costs.charsOf(text, (long) text.length() * count);
        return text.repeat(count);
    }

    public static StringBuilder repeat(StringBuilder builder, @Nullable CharSequence text, int count) {
        return builder.append(repeat(piece(text), count));
    }

    public static StringBuilder repeat(StringBuilder builder, int codePoint, int count) {
        return repeat(builder, Character.toString(codePoint), count);
    }

    public static String join(CharSequence delimiter, CharSequence[] parts) {
        return join(delimiter, Arrays.asList(parts));
    }

    public static String join(CharSequence delimiter, Iterable<? extends CharSequence> parts) {
        var joined = new StringJoiner(delimiter);
        for (CharSequence part : parts) {
            add(joined, part);
        }
        return joined.toString();
    }

    public static StringJoiner add(StringJoiner joiner, @Nullable CharSequence part) {
        int before = joiner.length();
        joiner.add(part);
        Meter.current().loop(4, 8);
        Costs.chars(joiner.length() - before);
        return joiner;
    }

    public static StringJoiner merge(StringJoiner joiner, StringJoiner other) {
        int before = joiner.length();
        Costs.chars(other.length());
        joiner.merge(other);
        Meter.current().loop(4, 8);
        Costs.chars(joiner.length() - before);
        return joiner;
    }

    public static String indent(String text, int spaces) {
        Costs.split(text);
        Costs.chars(text.lines().count() * Math.max(0, spaces));
        return text.indent(spaces);
    }

    public static String replace(String text, CharSequence target, CharSequence replacement) {
        String sought = target.toString();
        Costs.search(text, sought);
        long matches = sought.isEmpty() ? text.length() + 1L : occurrences(text, sought);
        Costs.chars(text.length() + matches * (1L + replacement.length()));
        return text.replace(sought, replacement);
    }

    public static byte[] getBytes(String text) {
        Costs.chars(text.length());
        return text.getBytes(StandardCharsets.UTF_8);
    }

    public static String lineSeparator() {
        return "\n";
    }

    private static int occurrences(String text, String sought) {
        int count = 0;
        for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + sought.length())) {
            count++;
        }
        return count;
    }
}
