package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.Comparator;
import java.util.Locale;

/** Upper and lower case, with no default locale. A few letters make the JDK's work grow faster than the text. */
public final class Cases {
    public static final Comparator<String> CASE_INSENSITIVE_ORDER = Cases::compareToIgnoreCase;

    private static final char SIGMA = 'Σ';
    private static final char DOTTED_I = 'İ';
    private static final int PIECE_CHARS = 128;
    private static final int SIGMA_STEPS = 64;
    private static final int CHARS_COPIED_PER_STEP = 32;

    private Cases() {}

    public static String toUpperCase(String text) {
        return toUpperCase(text, Locale.ROOT);
    }

    /** The JDK copies its whole result for each letter that grows, such as ß. No letter depends on its neighbours. */
    public static String toUpperCase(String text, Locale locale) {
        Meter.charge(isAscii(text) ? 0 : 2L * text.length(), 0);
        if (text.length() <= PIECE_CHARS) {
            return Strings.piece(text.toUpperCase(locale));
        }
        var upper = new StringBuilder();
        for (int start = 0, end; start < text.length(); start = end) {
            end = Math.min(text.length(), start + PIECE_CHARS);
            if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
                end++;
            }
            upper.append(Strings.piece(text.substring(start, end).toUpperCase(locale)));
        }
        return upper.toString();
    }

    public static String toLowerCase(String text) {
        return toLowerCase(text, Locale.ROOT);
    }

    public static String toLowerCase(String text, Locale locale) {
        if (text.indexOf(SIGMA) >= 0) {
            payForSigmas(text);
        }
        // The result is copied for each of these, since it becomes two characters.
        for (int at = text.indexOf(DOTTED_I); at >= 0; at = text.indexOf(DOTTED_I, at + 1)) {
            Meter.charge(1 + text.length() / CHARS_COPIED_PER_STEP, 0);
        }
        return Strings.piece(text.toLowerCase(locale));
    }

    public static int compareToIgnoreCase(String first, String second) {
        Meter.charge(Math.min(first.length(), second.length()) / 4, 0);
        return first.compareToIgnoreCase(second);
    }

    /** For {@code %S}, which the JDK's formatter turns to upper case in one piece. */
    static void payForUpperCaseAtOnce(String text) {
        long growing = text.chars().filter(letter -> letter > 0x7F).count();
        Meter.charge(growing * text.length() / CHARS_COPIED_PER_STEP, 0);
    }

    /**
     * A sigma's small form depends on whether it ends a word. So the JDK looks to both sides for a letter, and for each
     * character that it passes it finds the word's bounds anew, starting as far back as the word before.
     */
    private static void payForSigmas(String text) {
        int previousStart = 0;
        for (int start = 0, end; start < text.length(); previousStart = start, start = end) {
            long sigmas = 0;
            long others = 0;
            for (end = start; end < text.length() && (end == start || !startsWord(text, end)); end++) {
                char next = text.charAt(end);
                sigmas += next == SIGMA ? 1 : 0;
                others += next == ' ' || Character.isUpperCase(next) || Character.isLowerCase(next) ? 0 : 1;
            }
            // Each of the others is passed by the sigma on either side of it, at most.
            long searches = sigmas == 0 ? 0 : 2 * (sigmas + others);
            Meter.charge(end - start + sigmas * SIGMA_STEPS + searches * (end - previousStart), 0);
        }
    }

    private static boolean startsWord(String text, int at) {
        char before = text.charAt(at - 1);
        return (before == ' ' || before == '\n') && Character.isLetter(text.charAt(at));
    }

    private static boolean isAscii(String text) {
        int bits = 0;
        for (int i = 0; i < text.length(); i++) {
            bits |= text.charAt(i);
        }
        return bits < 0x80;
    }
}
