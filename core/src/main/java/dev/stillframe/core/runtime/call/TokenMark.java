package dev.stillframe.core.runtime.call;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The end of a token that descends from one of a lost history. It names that token's frame, so that the group which lost the
 * history can still refuse it. The token's MAC covers it.
 */
public final class TokenMark {
    public static final long NONE = 0;

    /** The length of a token without one. */
    public static final int START = 32;

    private static final int CHARS = 16;

    private TokenMark() {}

    /** The mark that a token claims to have. */
    public static long of(@Nullable String token) {
        return token != null
                        && token.length() == START + CHARS
                        && token.chars()
                                .skip(START)
                                .allMatch(each -> HexFormat.isHexDigit(each) && !Character.isUpperCase(each))
                ? HexFormat.fromHexDigitsToLong(token, START, START + CHARS)
                : NONE;
    }

    public static String text(long mark) {
        return HexFormat.of().toHexDigits(mark);
    }
}
