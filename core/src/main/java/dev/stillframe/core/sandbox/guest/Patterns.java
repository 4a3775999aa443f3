package dev.stillframe.core.sandbox.guest;

import static java.util.Objects.requireNonNull;

import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.Resource;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Regular expressions that pay for each character they look at, so that backtracking is counted. */
public final class Patterns {
    /** The JDK's matcher recurses for each round of a repeated group. */
    static final int MAX_CHARS_FOR_REPEATED_GROUPS = 4_096;

    private static final int COMPILE_STEPS_PER_CHAR = 16;
    private static final int COMPILE_BYTES_PER_CHAR = 64;
    private static final int MATCHER_BYTES = 256;

    private Patterns() {}

    public static Pattern compile(String regex) {
        return compile(regex, 0);
    }

    public static Pattern compile(String regex, int flags) {
        Meter.charge((long) COMPILE_STEPS_PER_CHAR * regex.length(), (long) COMPILE_BYTES_PER_CHAR * regex.length());
        // The JDK prepares a literal for searching in the square of its length.
        Meter.charge((long) regex.length() * regex.length() / COMPILE_STEPS_PER_CHAR, 0);
        return Pattern.compile(regex, flags);
    }

    public static Matcher matcher(Pattern pattern, CharSequence input) {
        return pattern.matcher(counted(pattern, input));
    }

    public static boolean matches(String regex, CharSequence input) {
        return matcher(compile(regex), input).matches();
    }

    public static boolean matches(String input, String regex) {
        return matcher(compile(regex), input).matches();
    }

    public static String[] split(String input, String regex) {
        return split(input, regex, 0);
    }

    public static String[] split(String input, String regex, int limit) {
        return split(compile(regex), input, limit);
    }

    public static String[] split(Pattern pattern, CharSequence input) {
        return split(pattern, input, 0);
    }

    public static String[] split(Pattern pattern, CharSequence input, int limit) {
        return pattern.split(counted(pattern, input), limit);
    }

    public static Stream<String> splitAsStream(Pattern pattern, CharSequence input) {
        return Streams.counted(pattern.splitAsStream(counted(pattern, input)));
    }

    public static Predicate<String> asPredicate(Pattern pattern) {
        return madeOf(pattern, input -> matcher(pattern, input).find());
    }

    public static Predicate<String> asMatchPredicate(Pattern pattern) {
        return madeOf(pattern, input -> matcher(pattern, input).matches());
    }

    /** Lets the predicate be a constant. */
    private static Predicate<String> madeOf(Pattern pattern, Predicate<String> predicate) {
        Meter.composed(predicate, requireNonNull(pattern));
        return predicate;
    }

    /** The groups that it copies are also paid for as they are read. */
    public static Matcher appendReplacement(Matcher matcher, StringBuilder builder, String replacement) {
        int before = builder.length();
        Costs.copy(replacement);
        matcher.appendReplacement(builder, replacement);
        Costs.chars(builder.length() - before);
        return matcher;
    }

    public static StringBuilder appendTail(Matcher matcher, StringBuilder builder) {
        int before = builder.length();
        matcher.appendTail(builder);
        Costs.chars(builder.length() - before);
        return builder;
    }

    public static String replaceAll(String input, String regex, String replacement) {
        return replaceAll(matcher(compile(regex), input), replacement);
    }

    public static String replaceFirst(String input, String regex, String replacement) {
        return replaceFirst(matcher(compile(regex), input), replacement);
    }

    public static String replaceAll(Matcher matcher, String replacement) {
        return Strings.piece(matcher.replaceAll(_ -> Strings.piece(replacement)));
    }

    public static String replaceFirst(Matcher matcher, String replacement) {
        return Strings.piece(matcher.replaceFirst(replacement));
    }

    public static String replaceAll(Matcher matcher, Function<MatchResult, String> replacer) {
        return Strings.piece(matcher.replaceAll(match -> Strings.piece(requireNonNull(replacer.apply(match)))));
    }

    public static String replaceFirst(Matcher matcher, Function<MatchResult, String> replacer) {
        return Strings.piece(matcher.replaceFirst(replacer));
    }

    private static CharSequence counted(Pattern pattern, CharSequence input) {
        String regex = pattern.pattern();
        Meter.charge(regex.length(), MATCHER_BYTES);
        boolean repeatsGroup = regex.contains(")*") || regex.contains(")+") || regex.contains("){");
        lengthOf(input, repeatsGroup);
        String text = input instanceof String plain ? plain : Strings.piece(input);
        // A matcher that is reset sees what has become of its builder.
        return new Counted(input instanceof StringBuilder && !Meter.current().olderRules ? input : text, repeatsGroup);
    }

    private static int lengthOf(CharSequence text, boolean repeatsGroup) {
        int length = text.length();
        if (length > MAX_CHARS_FOR_REPEATED_GROUPS && repeatsGroup) {
            throw Meter.current().exceed(Resource.STACK);
        }
        return length;
    }

    private record Counted(CharSequence text, boolean repeatsGroup) implements CharSequence {
        @Override
        public int length() {
            return lengthOf(text, repeatsGroup);
        }

        @Override
        public char charAt(int index) {
            Meter.current().loop(2, 0);
            return text.charAt(index);
        }

        @Override
        public String subSequence(int start, int end) {
            Meter.current().loop(4, 48);
            return Strings.piece(text.subSequence(start, end));
        }

        @Override
        public String toString() {
            return text instanceof String plain ? plain : Strings.piece(text);
        }
    }
}
