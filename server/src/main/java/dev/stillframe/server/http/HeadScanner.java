package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a request's head into the values of its {@link Particulars} and its length, and all the other bytes, which are
 * its form. It judges only those values, more strictly than HTTP does. What a form means is for the parser to say.
 */
final class HeadScanner {
    static final int MOST_BYTES = HeadForm.MOST_BYTES;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    static final int MOST_LENGTH_DIGITS = 4;
    private static final int ABSENT = -1;

    /** How the lines begin whose values are taken out. */
    private static final byte[][] NAMES = KnownHeads.VARYING.stream()
            .map(name -> name.concat(":").toByteArray())
            .toArray(byte[][]::new);

    private final byte[] head = new byte[MOST_BYTES + Long.BYTES];
    private final HeadForm form = new HeadForm();
    private final int[] valueFrom = new int[NAMES.length];
    private final int[] valueTo = new int[NAMES.length];
    private int headBytes;
    private int bodyBytes;

    /** Looks at the head that a buffer begins with. Returns false unless it is whole, short and plain, and has a short body. */
    boolean scan(ByteBuf in) {
        int end = Math.min(in.readableBytes(), MOST_BYTES);
        in.getBytes(in.readerIndex(), head, 0, end);
        head[end] = '\r';
        Arrays.fill(valueFrom, ABSENT);
        form.clear();
        int copied = 0;
        for (int line = 0, to; ; line = to + 2) {
            to = endOfText(line);
            if (to + 2 > end || head[to] != '\r' || head[to + 1] != '\n' || head[line] == ' ') {
                return false;
            }
            if (to == line) {
                headBytes = to + 2;
                addToForm(copied, headBytes);
                return readLength();
            }
            int name = nameAt(line, to);
            if (name != ABSENT) {
                int from = line + NAMES[name].length + 1;
                if (valueFrom[name] != ABSENT || head[from - 1] != ' ' || head[from] == ' ' || head[to - 1] == ' ') {
                    return false;
                }
                valueFrom[name] = from;
                valueTo[name] = to;
                addToForm(copied, from);
                copied = to;
            }
        }
    }

    int headBytes() {
        return headBytes;
    }

    int bodyBytes() {
        return bodyBytes;
    }

    Particulars particulars() {
        return new Particulars(value(1), value(2), value(3), value(4));
    }

    @Nullable
    String ticket() {
        return value(5);
    }

    HeadForm form() {
        return form;
    }

    /** The place of the next byte that is not printable ASCII. Carries can only mark bytes after the first such. */
    private int endOfText(int from) {
        for (int at = from; ; at += Long.BYTES) {
            long word = (long) WORDS.get(head, at);
            long marks = (word | (word + EACH_BYTE) | (word - ' ' * EACH_BYTE)) & (EACH_BYTE << 7);
            if (marks != 0) {
                return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
    }

    private int nameAt(int line, int to) {
        for (int name = 0; name < NAMES.length; name++) {
            byte[] text = NAMES[name];
            if (to - line >= text.length && head[line + text.length - 1] == ':' && beginsWith(line, text)) {
                return name;
            }
        }
        return ABSENT;
    }

    /** Of printable bytes, only a letter's two cases come to the same byte of a name. */
    private boolean beginsWith(int line, byte[] lowerCase) {
        long difference = 0;
        for (int done = 0; done < lowerCase.length; done += Long.BYTES) {
            int at = Math.min(done, lowerCase.length - Long.BYTES);
            difference |= ((long) WORDS.get(head, line + at) | (' ' * EACH_BYTE)) ^ (long) WORDS.get(lowerCase, at);
        }
        return difference == 0;
    }

    private void addToForm(int from, int to) {
        form.add(head, from, to - from);
    }

    private boolean readLength() {
        if (valueFrom[0] == ABSENT || valueTo[0] - valueFrom[0] > MOST_LENGTH_DIGITS) {
            return false;
        }
        bodyBytes = 0;
        for (int at = valueFrom[0]; at < valueTo[0]; at++) {
            if (head[at] < '0' || head[at] > '9') {
                return false;
            }
            bodyBytes = 10 * bodyBytes + head[at] - '0';
        }
        return true;
    }

    private @Nullable String value(int name) {
        return valueFrom[name] == ABSENT
                ? null
                : new String(head, valueFrom[name], valueTo[name] - valueFrom[name], ISO_8859_1);
    }
}
