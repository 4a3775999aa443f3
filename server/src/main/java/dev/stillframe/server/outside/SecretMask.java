package dev.stillframe.server.outside;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Hides a credential in a reply. A provider may repeat it in an error, escaped for JSON, a URL or HTML, and the text is stored. */
final class SecretMask {
    private static final int LONGEST_ESCAPE = 8;

    /** A shorter text turns up in replies by chance. */
    private static final int LEAST_LONG_CHARS = 8;

    private static final Pattern SCHEME = Pattern.compile("^[A-Za-z-]{1,15} +");
    private static final Pattern PARAMETER_NAME = Pattern.compile("^[A-Za-z_-]{1,32}=(?=[^=])");

    /** A word may also begin right after an escape. */
    private static final String WORD_START = "(?:(?<!\\p{Alnum})|(?<=%\\p{XDigit}{2}|\\\\[nrt]|\\\\u\\p{XDigit}{4}))";

    static final SecretMask NONE = new SecretMask("");

    private final int mostChars;
    private final Pattern spellings;

    /** What follows a scheme such as "Basic" is secret as a whole, and so is each long word or parameter's value, even the first. */
    SecretMask(String credential) {
        String secret = SCHEME.matcher(credential).replaceFirst("");
        Stream<String> parts = Stream.of(credential.split("[ ,;&]+"))
                .flatMap(word -> Stream.of(word, PARAMETER_NAME.matcher(word).replaceFirst("")))
                .flatMap(word -> Stream.concat(Stream.of(word), Stream.of(word.split("[\"':]"))))
                .filter(part -> part.length() >= LEAST_LONG_CHARS);
        String whole = secret.length() < LEAST_LONG_CHARS ? credential : secret;
        List<String> hidden = Stream.concat(Stream.of(whole, secret), parts)
                .distinct()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .toList();
        this.mostChars = whole.chars().map(c -> isPlain(c) ? 1 : LONGEST_ESCAPE).sum();
        this.spellings =
                Pattern.compile(hidden.stream().map(SecretMask::patternOf).collect(Collectors.joining("|")));
    }

    /** The length of the secret's longest spelling. */
    int mostChars() {
        return mostChars;
    }

    String hideIn(String text) {
        return mostChars == 0
                ? text
                : spellings.matcher(text).replaceAll(found -> "*".repeat(found.end() - found.start()));
    }

    /** A short secret counts only where it stands as a word of its own. */
    private static String patternOf(String secret) {
        String pattern = secret.chars().mapToObj(SecretMask::spellingsOf).collect(Collectors.joining());
        return secret.length() >= LEAST_LONG_CHARS ? pattern : WORD_START + pattern + "(?!\\p{Alnum})";
    }

    private static boolean isPlain(int c) {
        return Character.isLetterOrDigit(c) || c == '_' || c == '-';
    }

    private static String spellingsOf(int c) {
        return isPlain(c)
                ? Character.toString(c)
                : String.format(
                        Locale.ROOT,
                        "(?i:\\\\u00%1$x|%%%1$x|&#x%1$x;|&#0?%1$d;|&[a-z]{2,6};|\\\\?\\x%1$x%2$s)",
                        c,
                        c == ' ' ? "|\\+" : "");
    }
}
