package dev.stillframe.server.outside;

import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Hides a credential in a reply. A provider may repeat it in an error, escaped for JSON, a URL or HTML, and the text is stored. */
final class SecretMask {
    static final SecretMask NONE = new SecretMask("");

    private static final int LONGEST_ESCAPE = 8;

    private final int mostBytes;
    private final Pattern spellings;

    /** A credential such as "Basic abc" is secret in its last word. */
    SecretMask(String credential) {
        String secret = credential.substring(credential.lastIndexOf(' ') + 1);
        this.mostBytes =
                secret.chars().map(c -> isPlain(c) ? 1 : LONGEST_ESCAPE).sum();
        this.spellings =
                Pattern.compile(secret.chars().mapToObj(SecretMask::spellingsOf).collect(Collectors.joining()));
    }

    /** The length of the secret's longest spelling. */
    int mostBytes() {
        return mostBytes;
    }

    String hideIn(String text) {
        return mostBytes == 0
                ? text
                : spellings.matcher(text).replaceAll(found -> "*".repeat(found.end() - found.start()));
    }

    private static boolean isPlain(int c) {
        return Character.isLetterOrDigit(c) || c == '_' || c == '-';
    }

    private static String spellingsOf(int c) {
        return isPlain(c)
                ? Character.toString(c)
                : String.format(Locale.ROOT, "(?i:\\\\u00%1$x|%%%1$x|&#x%1$x;|&#0?%1$d;|&[a-z]{2,6};|\\\\?\\x%1$x)", c);
    }
}
