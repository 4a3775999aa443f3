package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.nio.charset.StandardCharsets;

/**
 * UTF-8 applied to each {@code char} on its own. Unlike UTF-8 proper it keeps lone surrogates, so a string is the same
 * after a trip over a link, and its bytes sort as {@link String#compareTo} does.
 */
final class Cesu8 {
    static final int MAX_BYTES_PER_CHAR = 3;

    /** From this length, ASCII is quicker to write as one copy. */
    private static final int BULK_CHARS = 256;

    private static final int PIECE_CHARS = 2048;

    private Cesu8() {}

    static void write(char c, Encoder out) {
        if (c < 0x80) {
            out.u8(c);
        } else if (c < 0x800) {
            out.u8(0xC0 | c >> 6).u8(0x80 | (c & 0x3F));
        } else {
            out.u8(0xE0 | c >> 12).u8(0x80 | (c >> 6 & 0x3F)).u8(0x80 | (c & 0x3F));
        }
    }

    static char read(Decoder in) {
        int lead = in.u8();
        if (lead < 0x80) {
            return (char) lead;
        }
        boolean three = lead >= 0xE0;
        int c = three ? (lead & 0x0F) << 12 | following(in) << 6 | following(in) : (lead & 0x1F) << 6 | following(in);
        if (lead < 0xC0 || lead >= 0xF0 || c < (three ? 0x800 : 0x80)) {
            throw malformed();
        }
        return (char) c;
    }

    private static int following(Decoder in) {
        int next = in.u8();
        if ((next & 0xC0) != 0x80) {
            throw malformed();
        }
        return next & 0x3F;
    }

    private static MalformedException malformed() {
        return new MalformedException("a string has bytes that are no character");
    }

    static long length(String text) {
        long bytes = text.length();
        for (int done = 0; done < text.length(); done += PIECE_CHARS) {
            String piece = text.substring(done, Math.min(text.length(), done + PIECE_CHARS));
            for (int i = isAscii(piece) ? piece.length() : 0; i < piece.length(); i++) {
                char c = piece.charAt(i);
                bytes += c < 0x80 ? 0 : c < 0x800 ? 1 : 2;
            }
        }
        return bytes;
    }

    /** The JDK does each of these steps with vector code, so together they take less time than one loop here. */
    private static boolean isAscii(String text) {
        return text.equals(new String(text.getBytes(StandardCharsets.US_ASCII), StandardCharsets.ISO_8859_1));
    }

    static void write(String text, Encoder out) {
        if (text.length() > BULK_CHARS && length(text) == text.length()) {
            out.raw(text.getBytes(StandardCharsets.ISO_8859_1));
            return;
        }
        for (int i = out.asciiStart(text, 0); i < text.length(); i++) {
            write(text.charAt(i), out);
        }
    }

    static String read(Decoder in, int length) {
        // The JDK's decoder is vectorised, and agrees with this one unless it leaves a replacement character.
        int start = in.skip(length);
        String text = new String(in.buffer(), start, length, StandardCharsets.UTF_8);
        if (text.indexOf('\uFFFD') < 0) {
            return text;
        }
        StringBuilder exact = new StringBuilder(length);
        for (Decoder chars = new Decoder(in.buffer(), start, length); chars.remaining() > 0; ) {
            exact.append(read(chars));
        }
        return exact.toString();
    }
}
