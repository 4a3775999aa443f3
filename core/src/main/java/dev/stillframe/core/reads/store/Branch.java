package dev.stillframe.core.reads.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Routes a key among some fences, in about one cache miss. Each entry has a fence's head, which is its first 32 bits after
 * those that all but the first fence share, and then a number for the caller. The search starts where the key would lie if
 * the heads were evenly spread, and has no jump for the processor to mispredict.
 *
 * <p>The fences never change. An entry's number may.
 */
final class Branch {
    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long BELOW_ALL = -1;
    private static final long ABOVE_ALL = 1L << 32;

    /** The entries around a guess that are searched first. */
    private static final int NEAR = 16;

    private final byte[] low;
    private final Heads heads;
    private final long[] entries;

    // What a lookup needs of the heads and the entries is kept here too, which saves it their cache misses.
    private final int count;
    private final int sharedBits;
    private final long sharedWord;
    private final long baseHead;
    private final float slope;

    /**
     * What the fences share: some bits of the word after the table's prefix, or if that would be more than half of it, the
     * whole of {@code bytes}.
     */
    private record Heads(byte @Nullable [] bytes, int bits, long word) {
        static Heads of(byte[] first, byte[] last, int skip) {
            long word = Keys.word(first, first.length, skip);
            int bits = Long.numberOfLeadingZeros(word ^ Keys.word(last, last.length, skip));
            int same = Arrays.mismatch(first, last);
            byte[] shared = same < 0 ? last : Arrays.copyOf(last, same);
            return bits > Integer.SIZE && shared.length >= skip + Integer.BYTES
                    ? new Heads(shared, -1, 0)
                    : new Heads(null, Math.min(bits, Integer.SIZE), word);
        }

        long afterBytes(byte[] key, int length) {
            byte[] shared = Objects.requireNonNull(bytes);
            int order = Arrays.compareUnsigned(key, 0, Math.min(length, shared.length), shared, 0, shared.length);
            if (order != 0) {
                return order < 0 ? BELOW_ALL : ABOVE_ALL;
            }
            return Keys.word(key, length, shared.length) >>> Integer.SIZE;
        }
    }

    private Branch(byte[] low, Heads heads, long[] entries) {
        this.low = low;
        this.heads = heads;
        this.entries = entries;
        this.count = entries.length;
        this.sharedBits = heads.bits();
        this.sharedWord = heads.word();
        // The line passes through the quartiles, since a table's first keys are often shorter than the rest.
        int lower = count / 4;
        int upper = count - 1 - lower;
        this.baseHead = headAt(lower);
        this.slope = (upper - lower) / (float) Math.max(1, headAt(upper) - baseHead);
    }

    /** {@code skip} is the length of the table's prefix. */
    static Branch of(List<byte[]> fences, int[] numbers, int offset, int skip) {
        Heads heads = Heads.of(fences.get(Math.min(1, fences.size() - 1)), fences.getLast(), skip);
        Branch blank = new Branch(fences.getFirst(), heads, new long[1]);
        return Objects.requireNonNull(
                blank.splice(0, 1, fences, Arrays.copyOfRange(numbers, offset, offset + fences.size()), skip));
    }

    /** A copy in which new entries stand for so many from the one with the first fence on, or null if the heads must be taken anew. */
    @Nullable
    Branch splice(int place, int replaced, List<byte[]> fences, int[] numbers, int skip) {
        long[] next = Arrays.copyOf(entries, count + numbers.length - replaced);
        System.arraycopy(entries, place + replaced, next, place + numbers.length, count - place - replaced);
        for (int i = 0; i < numbers.length; i++) {
            byte[] fence = fences.get(i);
            long head = i == 0 ? headAt(place) : head(Keys.word(fence, fence.length, skip), fence, fence.length);
            if (head == BELOW_ALL || head == ABOVE_ALL) {
                return null;
            }
            next[place + i] = entry(head, numbers[i]);
        }
        return new Branch(low, heads, next);
    }

    /** A copy without an entry. {@code nextLow} is the fence that is then the first. */
    Branch without(int place, byte[] nextLow) {
        long[] next = Arrays.copyOf(entries, count - 1);
        System.arraycopy(entries, place + 1, next, place, next.length - place);
        next[0] = entry(0, (int) next[0]);
        return new Branch(nextLow, heads, next);
    }

    byte[] low() {
        return low;
    }

    int count() {
        return count;
    }

    int number(int place) {
        return (int) (long) ENTRY.getAcquire(entries, place);
    }

    void setNumber(int place, int number) {
        ENTRY.setRelease(entries, place, entry(headAt(place), number));
    }

    /** Whether {@link #head} looks at more of a key than its word. */
    boolean needsKeys() {
        return sharedBits < 0;
    }

    /** A key's head, for {@link #floor}. {@code word} is its {@link Keys#word} after the table's prefix. */
    long head(long word, byte[] key, int length) {
        if (needsKeys()) {
            return heads.afterBytes(key, length);
        }
        if (((word ^ sharedWord) & ~(-1L >>> sharedBits)) != 0) {
            return Long.compareUnsigned(word, sharedWord) < 0 ? BELOW_ALL : ABOVE_ALL;
        }
        return word << sharedBits >>> Integer.SIZE;
    }

    long headAt(int place) {
        return entries[place] >>> Integer.SIZE;
    }

    int guess(long head) {
        return within((int) ((head - baseHead) * slope) + (count >> 2), count - 1);
    }

    /** Corrects a guess by the head that is found there, and returns the first of the entries around it. */
    int near(long head, int guess) {
        return within(guess + (int) ((head - headAt(guess)) * slope) - NEAR / 2, count - NEAR);
    }

    /** Loads the entries from {@link #near} on into the processor's cache. The result means nothing. */
    long touch(int near) {
        int last = Math.min(near + NEAR, count - 1);
        return entries[near] + entries[(near + last) >>> 1] + entries[last];
    }

    /** The last entry whose head is not above this one, or else the first. If the two are equal, its fence may be above. */
    int floor(long head) {
        return floor(head, near(head, guess(head)));
    }

    int floor(long head, int near) {
        if (count < NEAR || (near > 0 && headAt(near) > head) || (near + NEAR < count && headAt(near + NEAR) <= head)) {
            return search(head, 0, count);
        }
        return search(head, near, NEAR);
    }

    private int search(long head, int first, int entryCount) {
        int place = first;
        for (int span = entryCount; span > 1; span -= span >> 1) {
            place += (span >> 1) & (int) ((headAt(place + (span >> 1)) - head - 1) >> 63);
        }
        return place;
    }

    private static int within(int place, int last) {
        return Math.max(0, Math.min(place, last));
    }

    private static long entry(long head, int number) {
        return head << Integer.SIZE | Integer.toUnsignedLong(number);
    }
}
