package dev.stillframe.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Takes the parts of a {@link Packing} one after another. It never leaves the method that makes it, so it lives in registers. */
final class Unpacker {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private int at;

    private Unpacker(byte[] bytes, int start) {
        this.bytes = bytes;
        this.at = start;
    }

    /** Counts the value's heap. */
    static Unpacker open(byte[] bytes, int start) {
        HeapAccount.add((int) INT.get(bytes, start));
        return new Unpacker(bytes, start + Integer.BYTES);
    }

    int nextInt() {
        at += Integer.BYTES;
        return (int) INT.get(bytes, at - Integer.BYTES);
    }

    long nextLong() {
        at += Long.BYTES;
        return FlatReader.wordAt(bytes, at - Long.BYTES);
    }

    @SuppressWarnings("deprecation") // It takes each byte for a character, with no decoder.
    Object nextText() {
        int length = nextInt();
        at += length;
        return new String(bytes, 0, at - length, length);
    }

    Object nextIntegers(ListCodec list) {
        int count = nextInt();
        at += count * Integer.BYTES;
        return count == 0 ? list.empty : new FrozenList(list, integers(bytes, at - count * Integer.BYTES, count));
    }

    private static int[] integers(byte[] bytes, int start, int count) {
        int[] items = new int[count];
        for (int i = 0; i < items.length; i++) {
            items[i] = (int) INT.get(bytes, start + i * Integer.BYTES);
        }
        return items;
    }
}
