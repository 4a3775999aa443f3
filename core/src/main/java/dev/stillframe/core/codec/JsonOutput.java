package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Pieces;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One JSON text while it is written. A codec knows where its commas go and has its names ready as bytes, so this keeps
 * no state but a position. Text is escaped as Jackson escapes it.
 */
public final class JsonOutput extends OutputStream {
    /** So much of the buffer lies beyond the point where it counts as full. Generated code writes there without asking. */
    static final int SLACK_BYTES = 2 << 10;

    /** The most that {@link #store} takes. */
    static final int LITERAL_BYTES = 2 * Long.BYTES;

    private static final int BUFFER_BYTES = 32 << 10;

    private static final int MOST_CHAR_BYTES = 6;
    private static final int CHARS_AT_ONCE = 1024;

    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long TRUE = 't' | 'r' << 8 | 'u' << 16 | 'e' << 24;
    private static final long FALSE = 'f' | 'a' << 8 | 'l' << 16 | 's' << 24 | (long) 'e' << 32;
    private static final byte[] HEX = "0123456789ABCDEF".getBytes(ISO_8859_1);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Each thread's buffer, while no text is using it. */
    private static final ThreadLocal<byte @Nullable [][]> SPARE = ThreadLocal.withInitial(() -> new byte[1][]);

    private final byte[] buffer;
    private final long mostBytes;
    private int size;
    private @Nullable Pieces earlier;

    /** Writes a whole text. */
    @FunctionalInterface
    public interface Text {
        void write(JsonOutput out);
    }

    /** A few bytes of JSON, ready to be stored as two words. */
    public record Literal(long first, long second, int length) {
        public static Literal of(String ascii) {
            byte[] bytes = ascii.getBytes(ISO_8859_1);
            return new Literal(
                    wordOf(bytes, 0), wordOf(bytes, Long.BYTES), Objects.checkIndex(bytes.length, LITERAL_BYTES + 1));
        }
    }

    private JsonOutput(byte[] buffer, long mostBytes) {
        this.buffer = buffer;
        this.mostBytes = mostBytes;
    }

    /** Null if the text is longer. A text that fits the buffer is copied once, and nothing else is allocated for it. */
    public static byte @Nullable [] within(long mostBytes, Text text) {
        byte[][] spare = SPARE.get();
        byte[] buffer = spare[0] != null ? spare[0] : new byte[BUFFER_BYTES + SLACK_BYTES];
        spare[0] = null;
        try {
            var out = new JsonOutput(buffer, mostBytes);
            text.write(out);
            return out.toBytes();
        } catch (Pieces.TooLong _) {
            return null;
        } finally {
            spare[0] = buffer;
        }
    }

    @Override
    public void write(int ascii) {
        reserve(1);
        buffer[size++] = (byte) ascii;
    }

    @Override
    public void write(byte[] json) {
        write(json, 0, json.length);
    }

    @Override
    public void write(byte[] json, int offset, int length) {
        if (length > BUFFER_BYTES) {
            spill().write(json, offset, length);
            return;
        }
        reserve(length);
        System.arraycopy(json, offset, buffer, size, length);
        size += length;
    }

    /** Writes a part of the text, and appends that to {@code copy} too, unless it is long. Returns whether it did. */
    public boolean writeAndCopy(Text part, Encoder copy) {
        int start = size;
        part.write(this);
        if (earlier == null) {
            copy.raw(buffer, start, size - start);
        }
        return earlier == null;
    }

    public void write(Literal text) {
        store(text.first, text.second, buffer, positionBeforeSlack());
        size += text.length;
    }

    byte[] buffer() {
        return buffer;
    }

    /** Where the next byte goes in the {@link #buffer}, which has {@link #SLACK_BYTES} free from there. */
    int positionBeforeSlack() {
        reserve(0);
        return size;
    }

    /** Takes what has been written into the slack. */
    void moveTo(int position) {
        size = position;
    }

    /** A few bytes, which {@link #wordOf} has packed. */
    static void store(long word, byte[] into, int at) {
        WORD.set(into, at, word);
    }

    static void store(long first, long second, byte[] into, int at) {
        WORD.set(into, at + Long.BYTES, second);
        WORD.set(into, at, first);
    }

    static long wordOf(byte[] bytes, int offset) {
        return offset >= bytes.length ? 0 : (long) WORD.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
    }

    /** Text that is JSON as it stands. */
    public void bare(String ascii) {
        write(ascii.getBytes(ISO_8859_1));
    }

    void nothing() {
        store('n' | 'u' << 8 | 'l' << 16 | 'l' << 24, buffer, positionBeforeSlack());
        size += 4;
    }

    void bool(boolean value) {
        size = bool(value, buffer, positionBeforeSlack());
    }

    /** Returns where the text ends. */
    static int bool(boolean value, byte[] into, int at) {
        int bit = value ? 1 : 0;
        store(FALSE + bit * (TRUE - FALSE), into, at);
        return at + 5 - bit;
    }

    /** Writes a short list that is not empty. Otherwise it returns false. */
    boolean integers(int[] items) {
        if (items.length == 0 || items.length >= SLACK_BYTES / Digits.MOST_BYTES) {
            return false;
        }
        byte[] into = buffer;
        int start = positionBeforeSlack();
        int at = start;
        for (int item : items) {
            into[at] = ',';
            at = Digits.writeAny(item, into, at + 1);
        }
        into[start] = '[';
        into[at] = ']';
        size = at + 1;
        return true;
    }

    void number(int value) {
        number((long) value);
    }

    public void number(long value) {
        reserve(Digits.MOST_BYTES);
        size = Digits.write(value, buffer, size);
    }

    void string(String text) {
        if (text.length() >= Long.BYTES && text.length() <= CHARS_AT_ONCE && quotesAsItIs(text)) {
            return;
        }
        write('"');
        if (text.length() <= CHARS_AT_ONCE) {
            characters(text);
        } else {
            int plain = text.length() > BUFFER_BYTES ? 0 : copyPlainStart(text);
            for (int done = plain; done < text.length(); done += CHARS_AT_ONCE) {
                characters(text.substring(done, Math.min(text.length(), done + CHARS_AT_ONCE)));
            }
        }
        write('"');
    }

    /** Checks and copies a text of at least a word in one pass. Returns false, having added nothing, unless it is plain ASCII. */
    private boolean quotesAsItIs(String text) {
        byte[] bytes = Latin1.bytesOf(text);
        int last = bytes.length - Long.BYTES;
        if (last < 0) {
            return false;
        }
        byte[] into = buffer;
        int start = positionBeforeSlack() + 1;
        // Words may overlap, so a text of up to three needs no loop.
        long suspects = copyWord(bytes, last, into, start)
                | copyWord(bytes, 0, into, start)
                | copyWord(bytes, Math.min(Long.BYTES, last), into, start);
        for (int at = 2 * Long.BYTES; at < last; at += Long.BYTES) {
            suspects |= copyWord(bytes, at, into, start);
        }
        if ((suspects & (ONES << 7)) != 0) {
            return false;
        }
        into[start - 1] = '"';
        into[start + bytes.length] = '"';
        size = start + bytes.length + 1;
        return true;
    }

    /** Returns its {@link #suspects}. */
    private static long copyWord(byte[] bytes, int at, byte[] into, int start) {
        long word = (long) WORD.get(bytes, at);
        WORD.set(into, start + at, word);
        return suspects(word);
    }

    /** Writes the words that a long text starts with, for as long as they are plain ASCII, and says how much that was. */
    private int copyPlainStart(String text) {
        byte[] bytes = Latin1.bytesOf(text);
        int plain = 0;
        while (plain <= bytes.length - Long.BYTES && isPlain((long) WORD.get(bytes, plain))) {
            plain += Long.BYTES;
        }
        write(bytes, 0, plain);
        return plain;
    }

    /** Copies eight characters at a time where they are plain ASCII. */
    private void characters(String text) {
        int length = text.length();
        reserve(length * MOST_CHAR_BYTES);
        byte[] bytes = length < Long.BYTES ? null : Latin1.bytesOf(text);
        if (bytes == null || bytes.length != length) {
            size = escape(text, 0, length, size);
            return;
        }
        int last = length - Long.BYTES;
        long suspects = suspects((long) WORD.get(bytes, last));
        for (int word = 0; word < (last + Long.BYTES - 1) >> 3; word++) {
            suspects |= suspects((long) WORD.get(bytes, word << 3));
        }
        if ((suspects & (ONES << 7)) == 0) {
            System.arraycopy(bytes, 0, buffer, size, length);
            size += length;
        } else {
            escapeWords(text, bytes);
        }
    }

    /** For a text of at least a word, and one byte for each of its characters. */
    private void escapeWords(String text, byte[] bytes) {
        int length = bytes.length;
        int last = length - Long.BYTES;
        int at = size;
        int done = 0;
        for (; done < last; done += Long.BYTES) {
            long word = (long) WORD.get(bytes, done);
            WORD.set(buffer, at, word);
            at = isPlain(word) ? at + Long.BYTES : escape(text, done, done + Long.BYTES, at);
        }
        long word = (long) WORD.get(bytes, last);
        if (isPlain(word)) {
            WORD.set(buffer, at + last - done, word);
            size = at + length - done;
        } else {
            size = escape(text, done, length, at);
        }
    }

    private static boolean isPlain(long word) {
        return (suspects(word) & (ONES << 7)) == 0;
    }

    /**
     * Sets the top bit of some byte, if any is a control character, a quote, a backslash or not ASCII. A subtraction does so for a
     * byte that is too small, and flipping one bit puts the quote just above the control characters. So does a question mark,
     * where that may stand for a wider character.
     */
    private static long suspects(long word) {
        long suspects = ((word ^ ONES * 2) - ONES * (' ' + 1)) | ((word ^ ONES * '\\') - ONES);
        return Latin1.REPLACES ? suspects | ((word ^ ONES * '?') - ONES) : suspects;
    }

    private int escape(String text, int from, int to, int start) {
        int at = start;
        for (int i = from; i < to; i++) {
            char next = text.charAt(i);
            if (next >= ' ' && next < 0x80 && next != '"' && next != '\\') {
                buffer[at++] = (byte) next;
            } else {
                at = special(next, at);
            }
        }
        return at;
    }

    private int special(char next, int start) {
        int at = start;
        int known = "\"\\\b\t\n\f\r".indexOf(next);
        if (known >= 0) {
            buffer[at++] = '\\';
            buffer[at++] = (byte) "\"\\btnfr".charAt(known);
        } else if (next < ' ' || Character.isSurrogate(next)) {
            buffer[at++] = '\\';
            buffer[at++] = 'u';
            for (int shift = 12; shift >= 0; shift -= 4) {
                buffer[at++] = HEX[next >> shift & 0xF];
            }
        } else if (next < 0x800) {
            buffer[at++] = (byte) (0xC0 | next >> 6);
            buffer[at++] = (byte) (0x80 | (next & 0x3F));
        } else {
            buffer[at++] = (byte) (0xE0 | next >> 12);
            buffer[at++] = (byte) (0x80 | (next >> 6 & 0x3F));
            buffer[at++] = (byte) (0x80 | (next & 0x3F));
        }
        return at;
    }

    private void reserve(int bytes) {
        if (size + bytes > BUFFER_BYTES) {
            spill();
        }
    }

    private Pieces spill() {
        if (earlier == null) {
            earlier = new Pieces(mostBytes);
        }
        earlier.write(buffer, 0, size);
        size = 0;
        return earlier;
    }

    private byte[] toBytes() {
        return earlier == null && size <= mostBytes ? Arrays.copyOf(buffer, size) : spill().join();
    }
}
