package dev.stillframe.core.codec;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys from {@code low} up to {@code high}, of which there is at least one. A null bound leaves that end open.
 *
 * @param askedLow the lower bound that the code gave, which a backward scan may not have reached
 */
public record KeyBounds(
        @Nullable Object low,
        @Nullable Object high,
        boolean includesHigh,
        @Nullable Object askedLow) {
    public KeyBounds(@Nullable Object low, @Nullable Object high, boolean includesHigh) {
        this(low, high, includesHigh, low);
    }

    /**
     * A bound whose value of a field is that of every key in the range, or null if the range has room for several values. An
     * empty name stands for the whole key.
     */
    public @Nullable Object boundThatFixes(String field, KeyCodec codec) {
        if (low == null) {
            return high != null && codec.partsThrough(field, high).stream().allMatch(KeyPart::isLeast) ? high : null;
        }
        List<KeyPart> first = codec.partsThrough(field, low);
        if (high == null) {
            return first.stream().allMatch(KeyPart::isGreatest) ? low : null;
        }
        List<KeyPart> last = codec.partsThrough(field, high);
        boolean fixed = first.equals(last)
                || (!includesHigh
                        && areNeighbours(first, last)
                        && isStartFrom(first.size(), codec.partsOf(low), codec.partsOf(high))
                        && (askedLow == null
                                || isStartFrom(first.size(), codec.partsOf(askedLow), codec.partsOf(high))));
        return fixed ? low : null;
    }

    /** Whether no lesser key agrees with this one up to the end of a field. */
    public static boolean isFirstWithIts(String field, Object key, KeyCodec codec) {
        return codec.partsOf(key).stream()
                .skip(codec.partsThrough(field, key).size())
                .allMatch(KeyPart::isLeast);
    }

    /** As a counter goes on: one part rises by one, and those after it turn over. The two differ. */
    private static boolean areNeighbours(List<KeyPart> first, List<KeyPart> next) {
        int rising = 0;
        while (first.get(rising).equals(next.get(rising))) {
            rising++;
        }
        return first.get(rising).isJustBefore(next.get(rising))
                && IntStream.range(rising + 1, first.size())
                        .allMatch(i -> first.get(i).isGreatest() && next.get(i).isLeast());
    }

    private static boolean isStartFrom(int place, List<KeyPart> lower, List<KeyPart> upper) {
        return IntStream.range(place, upper.size()).allMatch(i -> upper.get(i).standsForStart(lower.get(i)));
    }
}
