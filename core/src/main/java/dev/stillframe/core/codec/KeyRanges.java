package dev.stillframe.core.codec;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ranges that were plainly written for another order than that of the stored keys. Those are sorted as Java sorts them:
 * a UUID as two signed numbers, and a text by its chars. Most other systems sort a UUID as its text, and a text by its code points.
 *
 * <p>A range that only goes on from some row's key means the same to its author in either order, and passes.
 */
public final class KeyRanges {
    private static final String OF_UUIDS =
            "Keys sort as UUID.compareTo does: first those that begin with 8 to f, and then 0 to 7. For"
                    + " all UUIDs, leave the bounds null, scan a prefix, or begin at new UUID(Long.MIN_VALUE, Long.MIN_VALUE)."
                    + " To page on from a row whose UUID is nil or the like, get that row, and scan from the next UUID";

    private static final String OF_TEXTS =
            "Keys sort as String.compareTo does, with the characters beyond U+FFFF before U+E000."
                    + " For the texts that begin with a prefix, end at prefix + \"\\uFFFF\"";

    private static final String LAST_CODE_POINT = Character.toString(Character.MAX_CODE_POINT);

    /** The ends of each order. */
    private static final UUID NIL = new UUID(0, 0);

    private static final UUID MAX = new UUID(-1, -1);
    private static final UUID LEAST = new UUID(Long.MIN_VALUE, Long.MIN_VALUE);
    private static final UUID GREATEST = new UUID(Long.MAX_VALUE, Long.MAX_VALUE);

    private KeyRanges() {}

    /** Advice that quotes no key, or null if the range holds what it seems to. A null bound is open. */
    public static @Nullable String whyMisleading(KeyCodec codec, @Nullable Object from, @Nullable Object to) {
        return codec.hasRivalOrder()
                ? whyMisleading(
                        from == null ? List.of() : codec.leavesOf(from), to == null ? List.of() : codec.leavesOf(to))
                : null;
    }

    /** The same for an operator's bounds, which may lack their last fields, and must not be the wrong way round. */
    public static @Nullable String whyUnfit(KeyCodec codec, @Nullable KeyPrefix start, @Nullable KeyPrefix end) {
        String advice = codec.hasRivalOrder() ? whyMisleading(leavesOf(codec, start), leavesOf(codec, end)) : null;
        if (advice == null && start != null && end != null && Arrays.compareUnsigned(start.bytes(), end.bytes()) > 0) {
            return "Its start comes after its end. The start is the lesser key, also when you go backward";
        }
        return advice;
    }

    private static List<Object> leavesOf(KeyCodec codec, @Nullable KeyPrefix bound) {
        if (bound == null) {
            return List.of();
        }
        return bound.whole() != null
                ? codec.leavesOf(bound.whole())
                : ((RecordKey) codec).leavesOfFirst(bound.leading());
    }

    /** An open bound has no leaves. */
    private static @Nullable String whyMisleading(List<Object> low, List<Object> high) {
        int shared = 0;
        while (shared < Math.min(low.size(), high.size()) && low.get(shared).equals(high.get(shared))) {
            shared++;
        }
        if (shared == low.size() || shared == high.size()) {
            return hasEdge(low, shared) || hasEdge(high, shared) ? OF_UUIDS : null;
        }
        if (hasEdge(low, shared + 1) || hasEdge(high, shared + 1)) {
            return OF_UUIDS;
        }
        // One end of each order was meant for all UUIDs, and holds half of them.
        if ((low.get(shared).equals(NIL) && high.get(shared).equals(GREATEST) && hasEdge(low, shared))
                || (low.get(shared).equals(LEAST) && high.get(shared).equals(MAX))) {
            return OF_UUIDS;
        }
        return switch (low.get(shared)) {
            case UUID first -> misleads(first, (UUID) high.get(shared)) ? OF_UUIDS : null;
            case String first -> misleads(first, (String) high.get(shared)) ? OF_TEXTS : null;
            default -> null;
        };
    }

    private static boolean misleads(UUID from, UUID to) {
        int byText = Arrays.compareUnsigned(halvesOf(from), halvesOf(to));
        return byText < 0 && from.compareTo(to) > 0;
    }

    private static boolean misleads(String from, String to) {
        return (to.endsWith(LAST_CODE_POINT) && to.equals(from + LAST_CODE_POINT))
                || (from.compareTo(to) > 0
                        && Arrays.compare(
                                        from.codePoints().toArray(),
                                        to.codePoints().toArray())
                                < 0);
    }

    private static long[] halvesOf(UUID id) {
        return new long[] {id.getMostSignificantBits(), id.getLeastSignificantBits()};
    }

    /**
     * Whether a bound has, from some place on, a UUID that was made up as an edge in the order of texts: at most four digits, and
     * then only zeros or only f's. Rows may have the nil UUID for "none", so a first edge counts only if a start follows it.
     */
    private static boolean hasEdge(List<Object> bound, int start) {
        for (int place = start; place < bound.size(); place++) {
            if (bound.get(place) instanceof UUID id
                    && (isFilledWith(-1, id)
                            || (isFilledWith(0, id)
                                    && bound.stream().skip(place + 1).allMatch(KeyRanges::isStart)))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isFilledWith(long bits, UUID id) {
        return id.getLeastSignificantBits() == bits && (id.getMostSignificantBits() ^ bits) << Short.SIZE == 0;
    }

    private static boolean isStart(Object leaf) {
        return switch (leaf) {
            case String text -> text.isEmpty();
            case Number number -> number.longValue() <= 0;
            case UUID id -> isFilledWith(0, id) || id.equals(LEAST);
            case Instant time -> !time.isAfter(Instant.EPOCH);
            case LocalDate day -> !day.isAfter(LocalDate.EPOCH);
            case LocalDateTime time -> isStart(time.toLocalDate());
            case YearMonth month -> isStart(month.atDay(1));
            case LocalTime time -> time.equals(LocalTime.MIN);
            case Duration length -> !length.isPositive();
            case Enum<?> constant -> constant.ordinal() == 0;
            case Boolean flag -> !flag;
            default -> true;
        };
    }
}
