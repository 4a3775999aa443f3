package dev.stillframe.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes a key among some fences, in about one cache miss. Each entry has a fence's head, which is its first four bytes
 * after those that all but the first fence share, and then a number for the caller. The search starts where the key would
 * lie if the heads were evenly spread.
 *
 * <p>The fences never change. An entry's number may.
 */
final class Branch {
    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final long BELOW_ALL = -1;
    private static final long ABOVE_ALL = 1L << 32;

    private final byte[] low;
    private final byte[] shared;
    private final long[] entries;
    private final float slope;
    private final long baseHead;

    private Branch(byte[] low, byte[] shared, long[] entries) {
        this.low = low;
        this.shared = shared;
        this.entries = entries;
        // The line passes through the quartiles, since a table's first keys are often shorter than the rest.
        int lower = entries.length / 4;
        int upper = entries.length - 1 - lower;
        this.baseHead = headAt(lower);
        this.slope = (upper - lower) / (float) Math.max(1, headAt(upper) - baseHead);
    }

    static Branch of(List<byte[]> fences, int[] numbers, int offset) {
        byte[] last = fences.getLast();
        int same = Arrays.mismatch(fences.get(Math.min(1, fences.size() - 1)), last);
        byte[] shared = same < 0 ? last : Arrays.copyOf(last, same);
        long[] entries = new long[fences.size()];
        for (int i = 0; i < entries.length; i++) {
            long head = i == 0 ? 0 : headAfter(shared.length, fences.get(i), 0, fences.get(i).length);
            entries[i] = entry(head, numbers[offset + i]);
        }
        return new Branch(fences.getFirst(), shared, entries);
    }

    /** A copy in which several entries stand for the one with the first fence, or null if the heads must be taken anew. */
    @Nullable
    Branch split(int place, List<byte[]> fences, int[] numbers) {
        long[] next = Arrays.copyOf(entries, entries.length + numbers.length - 1);
        System.arraycopy(entries, place + 1, next, place + numbers.length, entries.length - place - 1);
        for (int i = 0; i < numbers.length; i++) {
            long head = i == 0 ? headAt(place) : head(fences.get(i), 0, fences.get(i).length, 0);
            if (head == BELOW_ALL || head == ABOVE_ALL) {
                return null;
            }
            next[place + i] = entry(head, numbers[i]);
        }
        return new Branch(low, shared, next);
    }

    /** A copy without an entry. {@code nextLow} is the fence that is then the first. */
    Branch without(int place, byte[] nextLow) {
        long[] next = Arrays.copyOf(entries, entries.length - 1);
        System.arraycopy(entries, place + 1, next, place, next.length - place);
        next[0] = entry(0, (int) next[0]);
        return new Branch(nextLow, shared, next);
    }

    byte[] low() {
        return low;
    }

    int count() {
        return entries.length;
    }

    int number(int place) {
        return (int) (long) ENTRY.getAcquire(entries, place);
    }

    void setNumber(int place, int number) {
        ENTRY.setRelease(entries, place, entry(headAt(place), number));
    }

    /** A key's head, for {@link #floor}. Its first {@code skip} bytes are known to be the fences' too. */
    long head(byte[] key, int offset, int length, int skip) {
        for (int i = skip; i < shared.length; i++) {
            if (i == length || key[offset + i] != shared[i]) {
                return i == length || (key[offset + i] & 0xFF) < (shared[i] & 0xFF) ? BELOW_ALL : ABOVE_ALL;
            }
        }
        return headAfter(shared.length, key, offset, length);
    }

    int guess(long head) {
        int place = (int) ((head - baseHead) * slope + (entries.length >> 2));
        return Math.max(0, Math.min(place, entries.length - 1));
    }

    long headAt(int place) {
        return entries[place] >>> 32;
    }

    /** The last entry whose head is not above this one, or else the first. If the two are equal, its fence may be above. */
    int floor(long head) {
        int low = guess(head);
        int high = low + 1;
        for (int step = 1; low > 0 && headAt(low) > head; step *= 2) {
            high = low;
            low = Math.max(0, low - step);
        }
        for (int step = 1; high < entries.length && headAt(high) <= head; step *= 2) {
            low = high;
            high = Math.min(entries.length, high + step);
        }
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (headAt(middle) <= head) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static long headAfter(int shared, byte[] key, int offset, int length) {
        int rest = Math.min(length - shared, Integer.BYTES);
        if (length >= Integer.BYTES) {
            long last = (int) INT.get(key, offset + shared + rest - Integer.BYTES);
            return (last << (Byte.SIZE * (Integer.BYTES - rest))) & 0xFFFF_FFFFL;
        }
        long head = 0;
        for (int i = 0; i < rest; i++) {
            head |= (key[offset + shared + i] & 0xFFL) << (24 - Byte.SIZE * i);
        }
        return head;
    }

    private static long entry(long head, int number) {
        return head << 32 | Integer.toUnsignedLong(number);
    }
}
