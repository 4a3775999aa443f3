package dev.stillframe.core.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The other layout: one open-addressed table of slots, each pointing at one row with its own stamp and link to an older
 * version. It only loads and finds, since that is enough to compare speed and size. It cannot scan.
 */
final class HashedRows {
    private static final int HEADER_BYTES = 16;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment slots;
    private final MemorySegment rows;
    private final long slotCount;
    private final long[] expected = new long[64];
    private final long[] loaded = new long[64];
    private final byte[] copy = new byte[512];
    private int expectedCount;
    private long end = 8;

    HashedRows(long rowCount) {
        slotCount = rowCount * 4 / 3;
        slots = new Region(8 * slotCount + (16 << 20)).memory();
        rows = new Region(128 * rowCount + (16 << 20)).memory();
    }

    long bytes() {
        return 8 * slotCount + end;
    }

    void add(int group, byte[] key, byte[] value) {
        long hash = hash(group, key, key.length);
        long slot = slotOf(hash);
        while (slots.getAtIndex(ValueLayout.JAVA_LONG, slot) != 0) {
            slot = slot + 1 == slotCount ? 0 : slot + 1;
        }
        slots.setAtIndex(ValueLayout.JAVA_LONG, slot, hash << 32 | end >> 3);
        rows.set(INT, end + 12, key.length << 16 | value.length);
        MemorySegment.copy(key, 0, rows, ValueLayout.JAVA_BYTE, end + HEADER_BYTES, key.length);
        MemorySegment.copy(value, 0, rows, ValueLayout.JAVA_BYTE, end + HEADER_BYTES + key.length, value.length);
        end += (HEADER_BYTES + key.length + value.length + 7) & -8;
    }

    /** The value's length, or -1. */
    int find(int group, byte[] key, int length) {
        long hash = hash(group, key, length);
        long row = rowOf(hash);
        int lengths = rows.get(INT, row + 12);
        MemorySegment.copy(rows, ValueLayout.JAVA_BYTE, row + HEADER_BYTES, copy, 0, (lengths >>> 16) + (char) lengths);
        return Arrays.equals(copy, 0, lengths >>> 16, key, 0, length) ? (char) lengths : -1;
    }

    void expect(int group, byte[] key, int length) {
        expected[expectedCount++] = hash(group, key, length);
    }

    void prefetch() {
        for (int i = 0; i < expectedCount; i++) {
            loaded[i] = slots.getAtIndex(ValueLayout.JAVA_LONG, slotOf(expected[i]));
        }
        for (int i = 0; i < expectedCount; i++) {
            expected[i] = rowOf(expected[i]);
        }
        for (int i = 0; i < expectedCount; i++) {
            loaded[i] = rows.get(INT, expected[i]) + (long) rows.get(INT, expected[i] + 32);
        }
        expectedCount = 0;
    }

    private long rowOf(long hash) {
        for (long slot = slotOf(hash); ; slot = slot + 1 == slotCount ? 0 : slot + 1) {
            long entry = slots.getAtIndex(ValueLayout.JAVA_LONG, slot);
            if (entry == 0 || (int) (entry >>> 32) == (int) hash) {
                return (entry & 0xFFFF_FFFFL) << 3;
            }
        }
    }

    private long slotOf(long hash) {
        return ((hash >>> 32) * slotCount) >>> 32;
    }

    private static long hash(int group, byte[] key, int length) {
        return Catalogue.mix((long) LONG.get(key, 0) + group + Catalogue.mix((long) LONG.get(key, length - 8)));
    }
}
