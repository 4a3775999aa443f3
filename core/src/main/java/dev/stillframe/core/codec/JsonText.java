package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares a node's JSON for a parser. */
public final class JsonText {
    private static final Pattern BACKSLASH_OR_SURROGATE =
            Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

    private static final int PIECE_CHARS = 256;

    private JsonText() {}

    /** A map's keys are names, so these may have any length, and hashes that collide by chance in Jackson's table. */
    public static JsonFactoryBuilder forAnyNames(StreamReadConstraints.Builder limits) {
        return new JsonFactoryBuilder()
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .streamReadConstraints(limits.maxNameLength(Integer.MAX_VALUE).build());
    }

    /** Jackson would make some character of an overlong sequence, or of one beyond Unicode. */
    static boolean isUtf8(byte[] json) {
        int bits = 0;
        for (byte each : json) {
            bits |= each;
        }
        if (bits >= 0) {
            return true;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer rest = ByteBuffer.wrap(json);
        CharBuffer piece = CharBuffer.allocate(PIECE_CHARS);
        while (decoder.decode(rest, piece, true).isOverflow()) {
            piece.clear();
        }
        return !rest.hasRemaining();
    }

    /** Whether it has the escape of a surrogate whose other half is not beside it. */
    static boolean hasHalfPair(byte[] json) {
        int lowDueAt = -1;
        for (int at = 0; at + 5 < json.length; at++) {
            if (json[at] == '\\') {
                boolean inRange = json[at + 1] == 'u' && Character.toLowerCase(json[at + 2]) == 'd';
                int digit = inRange ? Character.digit(json[at + 3], 16) : -1;
                boolean low = digit >= 0xC;
                if (low ? lowDueAt != at : lowDueAt >= 0) {
                    return true;
                }
                lowDueAt = digit >= 8 && !low ? at + 6 : -1;
                at++;
            }
        }
        return lowDueAt >= 0;
    }

    /** A text with the same structure at the same offsets, for a parser that only skips it. Its escapes are of no surrogates. */
    public static byte[] withoutHalfPairs(byte[] json) {
        return !hasHalfPair(json)
                ? json
                : BACKSLASH_OR_SURROGATE
                        .matcher(new String(json, ISO_8859_1))
                        .replaceAll(escape -> "_".repeat(escape.group().length()))
                        .getBytes(ISO_8859_1);
    }

    /** A map's key may have half a surrogate pair. Jackson refuses its escape in a name, but takes the character itself. */
    public static String withSurrogatesUnescaped(String json) {
        return BACKSLASH_OR_SURROGATE
                .matcher(json)
                .replaceAll(escape -> escape.group(1) == null
                        ? Matcher.quoteReplacement(escape.group())
                        : Character.toString(HexFormat.fromHexDigits(escape.group(1))));
    }
}
