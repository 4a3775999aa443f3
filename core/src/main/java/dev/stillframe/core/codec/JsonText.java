package dev.stillframe.core.codec;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares a node's JSON for a parser. */
public final class JsonText {
    private static final Pattern BACKSLASH_OR_SURROGATE =
            Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

    private JsonText() {}

    /** A map's key may have half a surrogate pair. Jackson refuses its escape in a name, but takes the character itself. */
    public static String withSurrogatesUnescaped(String json) {
        return BACKSLASH_OR_SURROGATE
                .matcher(json)
                .replaceAll(escape -> escape.group(1) == null
                        ? Matcher.quoteReplacement(escape.group())
                        : Character.toString(HexFormat.fromHexDigits(escape.group(1))));
    }
}
