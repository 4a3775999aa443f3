package dev.stillframe.core.updates.lead;

import dev.stillframe.core.updates.block.Identity;
import java.util.TreeMap;

/**
 * The attempts that a leader has answered, until they expire. Their replies are in their receipts, or all alike, so it keeps only
 * their numbers, in arrays that the collector need not look into.
 */
final class Answered {
    private static final long STEP_MICROS = 250_000;

    /** A set of numbers with linear probing. Zero marks an empty slot. */
    private static final class Numbers {
        long[] slots = new long[16];
        int count;
        long latestExpiry;

        int slotOf(long number) {
            int slot = (int) ((number * 0x9E3779B97F4A7C15L) >>> 32) & (slots.length - 1);
            while (slots[slot] != 0 && slots[slot] != number) {
                slot = (slot + 1) & (slots.length - 1);
            }
            return slot;
        }

        void add(long number) {
            if (2 * ++count > slots.length) {
                long[] old = slots;
                slots = new long[2 * old.length];
                for (long each : old) {
                    slots[slotOf(each)] = each;
                }
            }
            slots[slotOf(number)] = number;
        }
    }

    /** By the step in which they expire. */
    private final TreeMap<Long, Numbers> steps = new TreeMap<>();

    /** Returns false for the one number that it cannot hold. */
    boolean add(Identity.Attempt attempt) {
        if (attempt.number() == 0) {
            return false;
        }
        Numbers numbers = steps.computeIfAbsent(attempt.expires() / STEP_MICROS, _ -> new Numbers());
        numbers.add(attempt.number());
        numbers.latestExpiry = Math.max(numbers.latestExpiry, attempt.expires());
        return true;
    }

    boolean contains(Identity.Attempt attempt) {
        Numbers numbers = steps.get(attempt.expires() / STEP_MICROS);
        return numbers != null && numbers.slots[numbers.slotOf(attempt.number())] != 0;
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
