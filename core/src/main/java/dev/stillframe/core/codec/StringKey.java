package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The characters in {@link Cesu8}, then a zero. The characters 0 and 1 are written as 1 1 and 1 2. */
final class StringKey extends KeyCodec {
    private static final char END = 0;
    private static final char ESCAPE = 1;
    private static final long ONES = 0x0101010101010101L;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    StringKey(StringCodec value) {
        super(value);
    }

    @Override
    void encode(Object key, Encoder out) {
        String text = (String) key;
        for (int i = out.asciiStart(text, ESCAPE + 1); i < text.length(); i++) {
            char c = text.charAt(i);
            if (c <= ESCAPE) {
                out.u8(ESCAPE).u8(c + 1);
            } else {
                Cesu8.write(c, out);
            }
        }
        out.u8(END);
    }

    @Override
    @SuppressWarnings(
            "deprecation") // That constructor is right for ASCII, and the only one short enough to be inlined.
    public Object read(Decoder in) {
        // Most keys are plain ASCII, which is copied whole.
        byte[] bytes = in.buffer();
        int start = in.position();
        int plain = plainLength(bytes, start, in.remaining());
        if (plain < in.remaining() && bytes[start + plain] == END) {
            in.skip(plain + 1);
            return new String(bytes, 0, start, plain);
        }
        StringBuilder text = new StringBuilder();
        for (char c = Cesu8.read(in); c != END; c = Cesu8.read(in)) {
            text.append(c == ESCAPE ? unescape(in.u8()) : c);
        }
        return text.toString();
    }

    /** How many bytes are ASCII above {@link #ESCAPE}. It looks at eight at a time. */
    private static int plainLength(byte[] bytes, int start, int most) {
        // Most strings end within three words, and setting up a loop costs more than looking at those.
        if (start > bytes.length - 3 * Long.BYTES) {
            return longPlainLength(bytes, start, most);
        }
        int plain = plainInWord(bytes, start);
        if (plain == Long.BYTES) {
            plain += plainInWord(bytes, start + Long.BYTES);
        }
        if (plain == 2 * Long.BYTES) {
            plain += plainInWord(bytes, start + 2 * Long.BYTES);
        }
        return plain == 3 * Long.BYTES ? longPlainLength(bytes, start, most) : Math.min(most, plain);
    }

    private static int plainInWord(byte[] bytes, int at) {
        long word = (long) WORD.get(bytes, at);
        return Long.numberOfTrailingZeros((word | (word - (ESCAPE + 1) * ONES)) & (ONES << 7)) / Byte.SIZE;
    }

    private static int longPlainLength(byte[] bytes, int start, int most) {
        int plain = 0;
        while (plain < most && start + plain <= bytes.length - Long.BYTES) {
            int more = plainInWord(bytes, start + plain);
            if (more < Long.BYTES) {
                return Math.min(most, plain + more);
            }
            plain += Long.BYTES;
        }
        while (plain < most && bytes[start + plain] > ESCAPE) {
            plain++;
        }
        return Math.min(most, plain);
    }

    private static char unescape(int next) {
        if (next != END + 1 && next != ESCAPE + 1) {
            throw new MalformedException("a key's string has a bad escape");
        }
        return (char) (next - 1);
    }

    @Override
    List<KeyPart> partsOf(Object key) {
        return List.of(new KeyPart.Text((String) key));
    }

    @Override
    public long shardHash(@Nullable Object key) {
        return fnv1a(((String) checked(key)).getBytes(StandardCharsets.UTF_8));
    }
}
