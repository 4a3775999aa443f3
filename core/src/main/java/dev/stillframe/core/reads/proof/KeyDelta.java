package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;

/** A key, written as how many bytes it shares with the last, and the rest. */
final class KeyDelta {
    private KeyDelta() {}

    static void write(byte[] last, byte[] key, Encoder out) {
        int mismatch = Arrays.mismatch(last, key);
        int shared = mismatch < 0 ? key.length : mismatch;
        out.varint(shared).varint(key.length - shared).raw(key, shared, key.length - shared);
    }

    static byte[] read(byte[] last, Decoder in) {
        int shared = in.below(last.length + 1);
        byte[] rest = in.bytes();
        byte[] key = Arrays.copyOf(last, shared + rest.length);
        System.arraycopy(rest, 0, key, shared, rest.length);
        return key;
    }
}
