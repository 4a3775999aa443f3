package dev.stillframe.core.updates.lead;

import dev.stillframe.core.updates.block.Identity;
import java.util.TreeMap;

/**
 * The attempts that a leader has answered, until they expire. Their replies are in their receipts, or all alike, so it keeps only
 * their numbers, in arrays that the collector need not look into.
 */
final class Answered {
    private static final long STEP_MICROS = 250_000;

    /**
     * A set of numbers with linear probing. A node numbers its attempts in a row, so each slot has the bits of 64 numbers, and the next
     * is mostly in a slot that was just used. A slot is two longs: the numbers' common part, and their bits, which are never all zero.
     */
    private static final class Numbers {
        long[] slots = new long[16];
        int used;
        long latestExpiry;

        int slotOf(long common) {
            int slot = (int) ((common * 0x9E3779B97F4A7C15L) >>> 32) & (slots.length - 2);
            while (slots[slot + 1] != 0 && slots[slot] != common) {
                slot = (slot + 2) & (slots.length - 2);
            }
            return slot;
        }

        boolean has(long number) {
            return (slots[slotOf(number >>> 6) + 1] & 1L << number) != 0;
        }

        void add(long common, long bits) {
            int slot = slotOf(common);
            used += slots[slot + 1] == 0 ? 1 : 0;
            slots[slot] = common;
            slots[slot + 1] |= bits;
            if (4 * used > slots.length) {
                long[] old = slots;
                slots = new long[2 * old.length];
                used = 0;
                for (int each = 0; each < old.length; each += 2) {
                    if (old[each + 1] != 0) {
                        add(old[each], old[each + 1]);
                    }
                }
            }
        }
    }

    /** By the step in which they expire. */
    private final TreeMap<Long, Numbers> steps = new TreeMap<>();

    void add(Identity.Attempt attempt) {
        Numbers numbers = steps.computeIfAbsent(attempt.expires() / STEP_MICROS, _ -> new Numbers());
        numbers.add(attempt.number() >>> 6, 1L << attempt.number());
        numbers.latestExpiry = Math.max(numbers.latestExpiry, attempt.expires());
    }

    boolean contains(Identity.Attempt attempt) {
        Numbers numbers = steps.get(attempt.expires() / STEP_MICROS);
        return numbers != null && numbers.has(attempt.number());
    }

    /** Forgets some that expire by a stamp, and returns when the last of those does, or 0. */
    long forget(long upTo) {
        long forgotten = 0;
        while (!steps.isEmpty() && steps.firstEntry().getValue().latestExpiry <= upTo) {
            forgotten = steps.pollFirstEntry().getValue().latestExpiry;
        }
        return forgotten;
    }
}
