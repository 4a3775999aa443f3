package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The characters in {@link Cesu8}, then a zero. The characters 0 and 1 are written as 1 1 and 1 2. */
final class StringKey extends KeyCodec {
    private static final char END = 0;
    private static final char ESCAPE = 1;

    StringKey(StringCodec value) {
        super(value);
    }

    @Override
    void encode(Object key, Encoder out) {
        String text = (String) key;
        for (int i = 0; i < text.length(); i++) {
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
    public Object read(Decoder in) {
        // Most keys are plain ASCII, which is copied whole.
        byte[] bytes = in.buffer();
        int start = in.position();
        int plain = 0;
        while (plain < in.remaining() && bytes[start + plain] > ESCAPE) {
            plain++;
        }
        if (plain < in.remaining() && bytes[start + plain] == END) {
            in.skip(plain + 1);
            return new String(bytes, start, plain, StandardCharsets.ISO_8859_1);
        }
        StringBuilder text = new StringBuilder();
        for (char c = Cesu8.read(in); c != END; c = Cesu8.read(in)) {
            text.append(c == ESCAPE ? unescape(in.u8()) : c);
        }
        return text.toString();
    }

    private static char unescape(int next) {
        if (next != END + 1 && next != ESCAPE + 1) {
            throw new MalformedException("a key's string has a bad escape");
        }
        return (char) (next - 1);
    }

    @Override
    public long shardHash(@Nullable Object key) {
        return fnv1a(((String) checked(key)).getBytes(StandardCharsets.UTF_8));
    }
}
