package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyWord;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of a result in the ring.
 *
 * <pre>
 * its frame (8) | its scope, and whether it was called by number (4) | the store's stops (4) | its {@link Charges} (28)
 * how many marks (2) | the length of its key's bytes (2) | its {@link CallKey}'s prefix (8) and word (8) | the marks (8 each)
 * its key's bytes, if that has no word | the result's length (2) | the result
 * </pre>
 */
public final class KeptResult {
    private static final int SCOPE = 8;
    private static final int STOPS = 12;
    private static final int STEPS = 16;
    private static final int BYTES = 20;
    private static final int HEAP_BYTES = 24;
    private static final int MOST_ASKED = 28;
    private static final int WORK = 32;
    private static final int METHODS = 36;
    private static final int CALLS = 40;
    private static final int DEPTH = 42;
    private static final int MARKS = 44;
    private static final int KEY_LENGTH = 46;
    private static final int PREFIX = 48;
    private static final int WORD = 56;
    private static final int FIRST_MARK = 64;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());

    private KeptResult() {}

    /** Whether its fields have room for these. */
    public static boolean fits(Charges charges) {
        return (charges.calls() | charges.depth()) <= Character.MAX_VALUE
                && (charges.steps() | charges.bytes() | charges.heapBytes() | charges.mostAsked() | charges.work())
                                >>> (Integer.SIZE - 1)
                        == 0;
    }

    /** Writes all that comes before the result, with the marks of the part that has just been closed. */
    public static void begin(
            Encoder out, int scope, CallKey key, Freshness at, Charges charges, Dependencies read, int marks) {
        out.truncate(0).i64(at.frame()).reserve(FIRST_MARK);
        byte[] entry = out.buffer();
        INT.set(entry, SCOPE, scope);
        INT.set(entry, STOPS, at.stops());
        INT.set(entry, STEPS, (int) charges.steps());
        INT.set(entry, BYTES, (int) charges.bytes());
        INT.set(entry, HEAP_BYTES, (int) charges.heapBytes());
        INT.set(entry, MOST_ASKED, (int) charges.mostAsked());
        INT.set(entry, WORK, (int) charges.work());
        INT.set(entry, METHODS, charges.methods());
        CHAR.set(entry, CALLS, (char) charges.calls());
        CHAR.set(entry, DEPTH, (char) charges.depth());
        CHAR.set(entry, MARKS, (char) marks);
        int keyLength = key.word() == KeyWord.NONE ? key.bytes().size() : 0;
        CHAR.set(entry, KEY_LENGTH, (char) keyLength);
        out.truncate(PREFIX).i64(key.prefix()).i64(key.word());
        for (int i = 0; i < marks; i++) {
            out.i64(read.mark(i));
        }
        if (keyLength > 0) {
            out.raw(key.bytes().buffer(), 0, keyLength);
        }
        out.u8(0).u8(0);
    }

    /** Ends an entry whose result has been appended. */
    public static void end(Encoder out) {
        int start = resultStart(out.buffer());
        CHAR.set(out.buffer(), start - Character.BYTES, (char) (out.size() - start));
    }

    public static boolean isOf(byte[] entry, int scope, CallKey key) {
        return (long) LONG.get(entry, WORD) == key.word()
                && (long) LONG.get(entry, PREFIX) == key.prefix()
                && (int) INT.get(entry, SCOPE) == scope
                && (key.word() != KeyWord.NONE || hasBytes(entry, key.bytes()));
    }

    private static boolean hasBytes(byte[] entry, Encoder key) {
        return Arrays.equals(entry, keyStart(entry), keyEnd(entry), key.buffer(), 0, key.size());
    }

    /** Whether all that it read is the same at another frame. */
    public static boolean holds(byte[] entry, Freshness at) {
        long frame = (long) LONG.get(entry, 0);
        int stops = (int) INT.get(entry, STOPS);
        for (int i = 0, marks = marks(entry); i < marks; i++) {
            if (!at.holds(mark(entry, i), frame, stops)) {
                return false;
            }
        }
        return true;
    }

    public static Charges charges(byte[] entry) {
        return new Charges(
                (char) CHAR.get(entry, CALLS),
                (int) INT.get(entry, STEPS),
                (int) INT.get(entry, BYTES),
                (int) INT.get(entry, HEAP_BYTES),
                (int) INT.get(entry, MOST_ASKED),
                (char) CHAR.get(entry, DEPTH),
                (int) INT.get(entry, METHODS),
                (int) INT.get(entry, WORK));
    }

    public static int marks(byte[] entry) {
        return (char) CHAR.get(entry, MARKS);
    }

    public static long mark(byte[] entry, int index) {
        return (long) LONG.get(entry, FIRST_MARK + Long.BYTES * index);
    }

    public static int resultStart(byte[] entry) {
        return keyEnd(entry) + Character.BYTES;
    }

    public static int resultLength(byte[] entry) {
        return (char) CHAR.get(entry, resultStart(entry) - Character.BYTES);
    }

    private static int keyStart(byte[] entry) {
        return FIRST_MARK + Long.BYTES * marks(entry);
    }

    private static int keyEnd(byte[] entry) {
        return keyStart(entry) + (char) CHAR.get(entry, KEY_LENGTH);
    }
}
